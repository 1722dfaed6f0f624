# The older part of the log's index is in files

## Problem

The [per-page index](log-page-index.md) was in memory, and dropped its oldest runs at 2 GiB. That is 7.5 GiB of payments, 12 minutes after the page service
stalls at 30,000 commits/s, or 1.65 GB of one-byte changes. A cold compute must ask for a page's changes since the page service's position, so from then on it could read
no page at all, changed or not, while it reported ready. At 8.25 GiB of payments, 47% of commits and 30% of queries failed. `lag_past_log_index_fails_reads` shows it.

## Options

Only the last was built. The others were rejected by estimate.

| Option | Why not |
|---|---|
| A higher bound, or a setting | It moves the failure, and costs 9 GB of memory for each hour of lag |
| Each run in a file as it is, with its Bloom filter in memory | The filters are 2 bytes a change, 240 MB at 10 GiB. With the filters on disk too, a read probes 160 files at 10 GiB and 1,600 at 100 GiB |
| Mapping those files | The same number of probes, and an I/O error becomes `SIGBUS` |
| An LSM library | It has no read that fails instead of blocking, which keeps most reads on the connection's task. It syncs and recovers what is here derived data, and truncation would be a delete for each key |
| Files sorted by page and LSN, merged in tiers | Chosen |

## Design

- **Memory.** Beyond 560 MiB, the oldest eighth goes to one file. So 2 GiB of payments, the lag of the main job, stays in memory and reads no file.
- **Files.** A file is a B+ tree of three levels, whose root is in memory: 48 bytes for 16,384 changes. Four files of one tier are merged on a thread of their own, so a long merge never delays
  the next write. There are no filters, since reading one costs half as much as the search.
- **Rows.** Each column of a block stores differences from its minimum, in a fixed width. Varints would be as small, but a search would decode half a block instead of 7 rows.
- **Folds** stay those of the 64 MiB runs. A row names the start of its fold, and the search continues there. So a hot page costs one search for each run. The result cache takes that once.
- **Discards** are split into aligned ranges, as on the page nodes, so one search on each level finds the last. The tree of unions that runs in memory use cannot be merged as a stream.
  A range takes up to 126 rows, which was too much for memory and is acceptable on disk.
- **Page sets** are written with each file, and copied but not united by a merge. A set must cover a whole interval, so the set of a merged file would grow with the lag.
- **No names.** The files are `O_TMPFILE`s. Files that survived a restart would need a format, a proof of their history (invariant 12), cleanup, and a place in restores and backups.
  The cost is that a restarted node indexes its log again, as it did before.
- **Damage** rewinds the index to the start of that file, which is the state of a node that has just started. I first planned a third kind of run, "missing", with its own read path and repair.
- **A disk that is low** keeps its space for the log. Commits stop then too, so 256 MiB of extra memory covers what can still arrive.

## Result

`porthold bench examples/scenarios/long-lag.toml --set fault.2.at=30s --set duration=80s` at 9b9f1b03, on an idle VM with 32 AMD EPYC cores. The run at 2 GiB has `duration=30s`.
A third run at 10 GiB was ended by its limit of 290 s, with no report. No answer was wrong, and no commit failed.

| Lag | Failed queries, all within 4 s of the restart | Query p99 from 5 s on, ms | Commit p99 then, ms | Log node's peak under the lag, and with catch-up, MiB | Lag after 60 s of catch-up |
|---|---|---|---|---|---|
| 2 GiB | 0 | 10 | 13 | 966, 1,064 | |
| 10 GiB | 4,346 | 184 | 62 | 1,216, 1,252 | 7.3 GiB |
| 10 GiB | 7,523 | 202 | 35 | 1,174, 1,232 | 7.6 GiB |

The latency at 10 GiB was not profiled. The first suspect is the compute, which inserts the page sets that exceed its budget into the last-written index, under the cache's lock.
The page service gains about 40 MiB/s beside the commits, so it would need over 4 minutes. A lag that the payments themselves built was not run at this size.

With 2 GB of one-byte changes, on a busy machine, `lag_past_log_index_fails_reads` had no failure in three runs. In the two that recorded it, the index had 1.84 GB,
a log node peaked at 1,323 MiB, and the page service caught up in 46 and 55 s.

## A wrong guess

A full index first refused every extension at once. But the node had told its clients that it could reach 16 MiB further, so it refused reads that it had attracted, and
a test with three restarting nodes used up the client's retries. The limit is now the LSN that was reachable when the index became full.

## The entry table

It took 24 bytes an entry, 200 MB for each hour of lag at 2,400 appends a second, in one array that was copied under the table's lock whenever it doubled. Blocks of 1,024 entries
now store 4 bytes for each, since a frame's position follows from its LSN. This was found by reading, and the stall was not measured. A table that does not grow at all would need
disk reads under that lock.
