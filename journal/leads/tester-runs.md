# Files of ages, imports of old backups, runs and stalled fetches

The changes were ed8ac17, 8f5ee3b, dad8291, 09b3499, 5eaa48f and 15d707f. The load average was 170 to 340.
The finds are [suspended flushes](../bugs/page-service/brief-write-error-suspends-flushes.md) and [deleted runs](../bugs/page-service/damaged-run-hides-other-history.md).

## What held

| Case | Result |
|---|---|
| Backups at retained LSNs after 6.8 million commits: with a lagging and a wiped log node, a file of ages damaged while stopped, damaged or deleted while running, a restart, and `mark-restored` | In 8 of 8 imports the next id ran, and the last one did not run again |
| A backup relabeled as version 2, with and without a seed: import with a paused replica, restart, `mark-restored`, second export and import | `page_lsn` and `CHECKLSN` were right in 8 of 8 stages, with cached and uncached reads |
| Folding with 3 MiB free, with patches, discards, a later pin and 3 restarts | In 2 runs, 300 pages matched a model at the pin and at `LATEST`, also from a copy rebuilt afterwards |
| The scrub of a damaged block with an idle log, a log that starts later, and a marked log | 3 of 3 repaired |
| Reads of 512 pages under commits, with disk reads delayed on one copy or both | 0 of 1,404 wrong. With one slow copy 0 of 818 failed, against 10 of 457 before |
| `ramfs_counts_as_full` and `diverged_copy_merges_its_runs` | Each passed once |

## Leads

All are from reading.

- `truncate_files` drops the first age above a restored disk's end, which the earlier code moved to that end. A backup just below it
  may then expire later ids. It needs a disk whose id files are over 5 million commits ahead of its records.
- `collect_in_steps` retries a step that runs out of space each second, and ignores `failed_merge`.

Not run: upgrades from released binaries, a second file of ages, expiry of such files, and SQLite after the import of an old backup.
