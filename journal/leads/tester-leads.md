# Earlier leads on the operator's tools and storage, in 0.4.0

One row for each lead that could lose data or answer wrongly. A name is a file of `journal/`. "Fixed" is from that file, and was not rerun.
Most data was on tmpfs, and the load average was 60 to 210 on 32 cores. A trial without a count ran once.

## Backup and import

| Lead | Result |
|---|---|
| An import's check is not tied to the epoch that it fences | **Found:** `second-import-serves-partial-database` |
| A commit before an import's fence, and then the import's death | **Found:** `killed-import-hides-commit` |
| `--raw` with a damaged or newer backup | **Found:** `raw-import-accepts-damaged-backup` |
| A UUIDv7 up to 10 s ahead in a version 1 backup | **Found:** `old-backup-future-id-pays-twice` |
| `export --at` an old LSN expires later ids | Fixed for a pin: `old-pin-backup-expires-later-id`. **Found** without: `unpinned-lsn-backup-expires-later-id` |
| `CHECKLSN page 0` after an older backup | Fixed: `checklsn-after-old-backup`. **Found** with a `fill_seed`: `checklsn-after-old-seeded-backup` |
| An import dies before its first record | Fixed: `failed-import-serves-empty-database` |
| A target without a primary | Fixed: `import-requires-primary` |
| A target with a long log of pins drops ids | Held: one with 4 MB was refused |
| Exports under load, node faults and page service lag | Held in `leads/tester-tools`. Here 11 exports under lag matched a model after their import |
| `EIO` while `import --dir` lists an existing database | Held: refused, and the balance stayed |

## Restores and the log

| Lead | Result |
|---|---|
| Id files ahead of the durable log | **Found:** `restored-ids-confirm-lost-commit` |
| A restored copy at an old admin address redirects an embedded compute | **Found:** `copy-redirects-embedded-compute` |
| `EIO` on the manifest | **Found,** with no loss: `unreadable-file-prevents-start` |
| A peer's name leads to another log node, or to the node itself | Fixed: `recovery-counts-one-peer-twice` |
| Two created disks beside a damaged manifest | Fixed: `damaged-manifest-starts-new-history` |
| A full node fetches id files; large records or a recovery use up the reserve | Fixed: `recovery-fills-low-disk` |
| A client stays open across a restore | Fixed: `open-commit-never-settles-after-restore`, `session-goes-back-after-restore` |
| Computes stay running across a restore | Held in 4 restores: all 20 that had seen lost commits refused reads, and 4 paused ones continued correctly |
| The history checker's `restore` profile | Held: 2 restores, 116,505 successful commit replies and 627,405 checks of bytes |
| A follower installs a snapshot | Held: 7 confirmed installations, each followed by kills. 1,315 resends and 3,000 slices matched |
| `skip-page-nodes` | Held for the upgrade tester, 2 of 2 |
| Service nodes run out of memory in a large commit | Held for 57 MB under `RLIMIT_DATA`: two log nodes aborted, and the commit ran once. Not tried with cgroups |
| Missing directory syncs | Fixed for copies and ancestors: `copied-directory-not-synced`, `interrupted-creation-does-not-start`. In a trace, all 39 renames of manifests, id files and runs had both syncs. Not tried: dropping unsynced names |
| The restart record's mode is not checked | Not tried. The code checks its owner, and creates it private |
| Computes are compared by name only | Not tried. It takes two processes with one name |

## Page nodes

| Lead | Result |
|---|---|
| Merges precede the check of the history | **Found,** with no loss: `diverged-copy-merges-its-runs` |
| `EIO` on opening a run | **Found,** with no loss: `unreadable-file-prevents-start` |
| A rebuild or listing from another shard's address | Fixed: `export-omits-shard-after-node-move` |
| Read errors count as damage | Fixed: `transient-read-error-discards-shard` |
| A rebuild cannot resume | Fixed: `interrupted-rebuild-drops-copied-run` |
| One damaged block on each copy, in different runs | Held, past the failure budget: both became `failed`, refused reads and kept every file. The shard stays out of service |
| A rebuild on a tight disk removes intact runs first | Held: it removed all of them, the source was killed and restarted, and 17 sampled pages were right |
| An fsync hangs | Held: the node stays `running`, the log is not truncated, and the copy is right after a kill |
| A pin fills both disks | Not tried: see `unpin-leaves-full-disk-failed` |

## Settings and node changes

| Lead | Result |
|---|---|
| An edited `fill_seed` or `page_count` | Fixed: `edited-fill-seed-changes-balances`, `edited-fill-seed-passes-check` |
| The same in an embedded compute | Held: all 3 keys were refused |
| An embedded compute, or `/cluster`, after nodes move | Fixed: `embedded-compute-misses-moved-nodes`, `discovery-ignores-reload` |
| The client follows an address without an identity | Fixed: `client-commits-to-another-database`, `client-returns-to-deposed-primary` |
| Concurrent `add-replica` or `remove-replica` | Fixed: `concurrent-add-replica-loses-update`. 4 concurrent removals held |
| `remove-replica` of a paused primary | Held: refused |
| Rolling changes of settings under page service lag | Held: 89 restarts with 8 random settings, 4,874 commits and 70,950 slices |
| `up` with changed options | Held: 8 were refused, and 5 applied with the right balance |
| Renamed nodes | Held: nodes with swapped names or shards exited, in 3 of 3 edits |
| `--create` left in a unit file | Held: refused with data. With three lost log disks, no commit was accepted |
| `--create` on a lost page disk writes no marker | Held: the copy rebuilds, or refuses reads without a source. While it was paused, `wipe-disk` refused the other |
| `--create` under `EIO` in `list_entries` | Held for the data: log nodes accept the option, against the manual, but keep their logs |
| The old binary after an upgrade | Held for the upgrade tester, with 0.1.0 and 0.2.0 |
| Directories of a build between releases | Held for 7ba2aac: 3 ids in each of 2 runs |
| A failure between `node.crt` and `node.key` | Held: status 1 and a mismatched pair, which a second run repairs |
| `quick_check` returns a failed read as a row | Repeats with paused page nodes, for `integrity_check` too. The row says "unable to get the page", with the I/O error's code |

Not tried, since they concern only availability, memory or disk space: the leads on elections, timeouts, queues, slow links, `needs_rewrite`,
`first_undated_at` and leftover temporary files.
