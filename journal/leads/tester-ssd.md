# The SSD tier

**Found** at 21a215d3: one stale page and two causes of excess writes. Each came from reading the code, and has a test that failed before its fix. No random run found a bug.

| Bug | Fix | Test |
|---|---|---|
| [An old superblock gave a stale page](../bugs/cache/ssd-stale-page-from-old-superblock.md) | 13e6ceb4 | `old_superblock_revives_no_page_that_a_later_process_did_not_follow` |
| The copy of a full record area in memory counted towards the size at which a segment spills. 0.8 MB of changes caused 99 MB of writes | Only unspilled records count: 1.9 MB | `full_record_area_is_not_rewritten_for_every_few_records` |
| A restart that found no journal block, as after `CACHE.CLEAR`, got a new write budget. 30 restarts wrote 16 MB against a limit of 8 MiB a day | The superblock has the spent bytes | `restart_with_an_empty_journal_grants_no_new_budget` |

## What held

Each row is one run, on a machine with a load average of 130 to 200 on 32 cores, so none says anything about latency. "Before" is a release build from 90d232da's time,
and "after" a debug build of 7d51b9cb. No run had a violation.

`history_load.py --profile ssd` kills, pauses, lags and promotes computes with peer reads on, and reads at old LSNs beside discards and large commits. It replaces a tier's file with
an older one of any node, also from before a restore or an import. It also tears, flips, zeroes, misplaces, truncates and deletes it, under a running or a stopped node.

| Run | Build | Checked | Reads of the tier |
|---|---|---|---|
| `--profile ssd --seed 1 --duration 20`, with a restore and an import | Before | | 127,882 |
| Seed 2, 60 s | Before | 151,521 slices | 66,544 |
| Seed 3, 70 s, a tier of 3 MiB with 16 KiB for records | Before | | 53,561 |
| Seed 4, with a restore and an import | After | 321,226 slices | 130,982 |
| Seed 5, 60 s, `ssd_daily_writes=100MiB` | After | 186,275 slices | 13,033 |
| `bench chaos-ssd --seed 771`, 40 s, peer reads, 256 KiB for records. It was overloaded, and 38% of its queries failed | Before | 163,010 queries | 0.445 a query |
| `bench chaos-ssd --seed 9182`, 30 s, a tier of 24 MiB | After | 171,693 queries | 0.106 a query |
| `model.rs` and `races.rs` with `PORTHOLD_SSD_SEEDS=2500` | 97dda783 | Every read | |

A script compared 1,500 whole pages after each of these: a full file system before the first write and under a truncated file, a deleted file, six changes of `ssd_cache_size`,
commits of 8 MB, a log that was truncated past the tier, `--cold` and `CACHE.CLEAR`. The replica's resident memory peaked at 85 MiB.

## Deliberate breaks

Of 14 breaks, the crate's tests caught 9. With `Entry::Remove` left out of the journal, the `ssd` profile reported 2,903 wrong slices. These five passed:

| Check removed | Result |
|---|---|
| The store is not ahead of the published LSN | It gives wrong pages. `drops_a_file_that_is_ahead_of_a_restored_log_with_no_new_epoch` now catches it |
| Recovery refuses `epoch_id=0` | Still untested. It needs a log of format version 1 |
| A merge compares the segment's ids; a skip clears after a replaced history; the reader checks `is_current` again | Still untested. Each appears to repeat another check |

## Not shown

- No run used a slow or stuck real disk, or a real power loss. Only `MemoryDisk` has those.
- On a disk that is stuck from one moment to the next, the read window shrinks only as reads complete. So up to 1,024 reads wait 25 ms each before the rest bypass it.
- A large discard scans the whole index on the tier's thread, which also serves the reads. At terabytes, those would time out meanwhile.
- A file that is deleted under a running node keeps its space until that node stops. `ssd_cache_size=0B` leaves the file.
- `--cold` keeps a tier in `ssd_cache_directory`.
