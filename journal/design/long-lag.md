# A restart and a catch-up under 10 GiB of lag

## Problem

In `examples/scenarios/long-lag.toml`, cold replicas had a query p99 of about 200 ms, and nobody had seen the page service finish catching up.
The goal was 20 ms from 5 s after the restart, and a catch-up under the full load. **The first is met. The catch-up fails no request, and was seen to its end only on tmpfs.**

Scaled runs are single runs on an idle 32-vCPU Intel Xeon VM, with LTO and all data on tmpfs, where fsync is free. They have `--set fault.0.bytes=3GiB --set fault.2.at=25s`
unless stated. No answer was wrong in any run.

## Where the time went

The scenario reserves 29 of 32 cores for workers and load threads. **Every flush, merge, index build, split and log writer of all seven storage nodes shares the other three.**
They are saturated during the catch-up, while the page nodes' eight worker cores are a quarter busy. The plan was left as it is.

| Phase, at c2db3aff | Computing | Waiting |
|---|---|---|
| The filler | The log's index takes 1.4 cores, 40% of it in a comparison sort | At 7.5 GiB, index files are still being merged when the replicas restart |
| The restart | Until its page sets are loaded, every miss of a replica reads the log, and searched every index file | For the sets: 0.8 s at 3 GiB and 5.5 s at 7.5 GiB, where they exceeded their budget |
| The catch-up | Flushes and merges 1.4 cores, ingest 0.75, splits 0.3, and the log's own threads 0.5 | Those threads wait about 3 s for a CPU for each second on one, and the log writers 7 s |

Of flushes and merges, 24% was the cache miss of each insertion in a Bloom filter, and most of the next 30% the misses of reading a memtable in order of page.
Ingest took five atomic operations for each change, each of which waited for the stores before it.

## The limit

Four copies take 240 million changes, and must write 21 GB once. New page cache costs this VM 2.2 s of CPU for each GB, two thirds of it in the first touch of the host's memory.
With an estimated 100 ns for each change, that is 70 core-seconds, or **30 s on the 2.3 free cores: 340 MB/s of log.** A disk needs 700 MB/s to match that.

## Changes

| Build | Lag falls by, MiB/s, in the first 15 s | Query p99 from 5 s after the restart, ms | Query and commit p99 in the catch-up, ms |
|---|---|---|---|
| c2db3aff | 81 | 13.5 | 12.9, 28 |
| With the first four below | 92 | 7.6 | 9.0, 24 |
| With all, and one page set for the window | 132, and 107 over 25 s | 6.5 | 6.9, 16 |

The changes of one row were not measured apart. The cost of first touches differs between runs, by as much as the second row's gain.

1. **Ingest** sorts a batch by partition, and takes each lock once. A **flush** sorts by radix, and overlaps the misses of its reads and of the filter.
2. **Merges** take 25 runs at once while memtables fill, through a tournament tree. 150 runs are then rewritten once instead of 2.5 times. A fetch may consult about 50 runs instead of 24.
   When the backlog ends, the usual policy merges the large runs, which is one more rewrite, after the catch-up.
3. **Index files** of the two smallest sizes have a filter of one byte for each page, about 45 MB in all. Filters for all files would grow with the lag, and the few large files often have the page anyway.
4. **The index** is built with the same radix sort, and its files are merged with the same tree. Its CPU for each byte fell by only about a sixth.
5. **A full memtable's buffers** are reused. Growing them was 40% of ingest.
6. **Splits** have threads of their own, join no payloads, and yield, as ingest now does. At 7.5 GiB, deferred reads had left 100 blocking threads on a follower. The splits went round
   them, each kept its freed buffers, and the node grew from 1,270 to 1,730 MiB.

The [page sets](page-sets.md) were changed at the same time. Without that, and with 1 to 5, p99 from 5 s on was 10.9 ms at 7.5 GiB. No build before these changes was run at that size here.

## Full size

`experiments/long_lag.py` at the commit that bounds the tail's records, on a 32-vCPU AMD EPYC virtual machine. Its disk had 79 GB, so **the page nodes were on ext4 and the log on tmpfs.**
The earlier figures, 184 and 202 ms and 40 MiB/s, are from [another machine](log-index-on-disk.md), with the log on its disk.

| Stolen cores | Failed queries | Query p99 from 5 s after the restart | Query and commit p99 in the catch-up | Lag at the end | MiB/s |
|---|---|---|---|---|---|
| 0.32 | **1,182, all within 5 s of the restart** | 11.9 ms | 18.3 and **50 ms** | 3.5 GiB after 130 s | 51 |
| 0.08 | 0 | 7.4 ms | 8.3 and 16 ms | 6.1 GiB after 40 s | about 100 |

No commit failed. The page sets took 2.7 to 3.4 s. The first run's worst second from then on had a p99 of 154 ms. A third run was ended by its time limit, with no report.

One more run, of 41065011 on the Xeon with all data on tmpfs and `--set duration=190s`, failed nothing and caught up in 115 s. Query p99 was 6.5 ms from 5 s after the restart.
From the start of the catch-up it was 6.7 ms, and commit p99 20.7. The page nodes wrote 74 GB, and held at most 34.

## What stands in the way

- At these rates 10 GiB takes 100 to 200 s, which is 3 to 7 times the limit, and the scenario allows 60. Use `--set duration=260s`, and about 80 GB of disk.
- The page nodes write 1.7 to 2.3 times their data. Besides the one merge, collections rewrite what is below the horizon each time that it doubles, although the filler leaves little to fold.
  Deferring them would change the rule for the disk's size.
- Page nodes drift over 64 MiB apart, and then no longer share a split. Splits take a quarter of the catch-up's CPU.
- Every miss reads the log for the 3 s in which a node merges the window's set. In the first run that exceeded the log's capacity.

## Wrong guesses

- **A build without LTO shows where time goes.** With incremental compilation too, it inlines nothing across codegen units. At full size its filler took 172 s, and queries failed even before the restart.
- **Rolling hot pages forward is slow at 10 GiB.** The filler changes no page often. A lag that the payments themselves build was not run at this size.
- **Fewer cache misses would double the catch-up.** They gained an eighth. The kernel was then over half of a flush.
