# The tester of append fragments, short imports and added copies

One find: [second-import-refuses-kept-token.md](../bugs/backups/second-import-refuses-kept-token.md). No run lost data or returned wrong bytes with the fixes.

## Covered

| Fix | Runs | Result |
|---|---|---|
| 669d5f9, short backups | 24 chains of four imports: empty and tiny backups, up to 20 promotions of the target, `--above` from the highest LSN to its maximum, then a restart, `mark-restored` or wiped disks. Kept and lost LSNs went to `MIN`, `SINCE`, `SESSION`, `AT` and `CHECKLSN`, and ids were resent | One chain showed the find |
| 4752db7, fragments | 918 commits of about 64 KiB, 128 KiB and 1 MiB, direct and forwarded, and again with TLS and log nodes without the fix | Every page matched |
| 4752db7, probes | Commits of 1 to 24 MiB at 100 kB/s to 2 MB/s, with tail drops, stalls, cuts, and pauses of the leader or the forwarding follower. Three minutes of random faults. Three minutes of `history_load.py` | No violation. The primary kept its role in all 7 fixed scenarios, and in 1 without the fix |
| 4de9758, full log | A backup and raw pages of 300 MiB, while the log's leader was killed twice and paused, and the primary killed | Both ended in 125 s or less, with equal pages on two computes |
| ffbffb2, added copies | 6 sequences of 7 moves and additions over two shards, mostly to freed addresses | Each new or moved copy served alone. Without the fix, 2 of 2 sequences failed |
| e64d413, trials | 1.6 MB in batches of 40 or 200 kB over an own link of 50 kB/s, for two replicas and a page node. One minute of `history_load.py` with relays | 67 to 82 s, and 65 to 82 s without the fix. No violation |

## Not tried

- Random loss and delay: the kernel had no `netem`.
- A SQLite primary's large commit on a slow link.
- A short backup of 0.1.0 to 0.3.0, or one with an unconfirmed tail.
- An import that is killed between its two gaps.
- An added copy with TLS, or with a host name.
