# The tail of commit latency

## The problem

In 12 minutes of `payments` on faf9f36, with every node on one disk, commit p99 was 27 ms and p99.9 222 ms. The worst seconds came in
clusters. Page nodes' flushes and the log's background syncs overlapped most of the worst waits, so the first guess was large writes.
They turned out to matter least of four causes.

Unless a section says otherwise, figures are from three virtual machines with 8 AMD EPYC vCPUs, Linux 7.3 and a virtual disk (ext4
without a journal, mounted with `discard`). They ran nothing else, but steal time moved between 0 and 0.9 cores, and the median commit
with it, from 7 to 21 ms. Compare only figures of one machine. No journaling file system was measured.

## The disk alone

A C program, which is not kept, imitated three log nodes for 3 s: three threads each overwrite 11 MB/s of a file in groups of 1 ms, with an
`fdatasync` after each. The figure is the p99 of the time until two have a record, in ms, on two machines, one run each.

| Beside the three writers | p99 |
|---|---|
| Nothing | 0.79, 0.86 |
| Nothing, with `O_DIRECT` | 0.82, 0.76 |
| Nothing, appending instead of overwriting zeros | 1.48, 2.70 |
| Three manifests replaced ten times a second | 0.98, 0.93 |
| Three spare segments: 512 KiB and `fdatasync` every 10 ms, as before | 1.57, 1.75 |
| The same with `sync_file_range` | 1.26, 1.53 |
| Four files of 400 MiB: `fdatasync` after each 2 MiB, as before | 5.17, 4.21 |
| `fdatasync` after each 256 KiB | 2.39, 1.12 |
| **`sync_file_range` after each 256 KiB** | 3.59, 0.87 |
| The same, and a pause of three times each write | 2.49, 0.81 |
| Unlinking four files of 256 MiB, as before | **53, 31** |
| Truncating them by 4 MiB every 20 ms | 2.13, 2.14 |
| **Truncating them by 1 MiB every 10 ms** | 1.66, 2.21 |

So removal stalls the disk ten times as long as any write. `remove_file_gradually` unlinks a file and truncates it at 256 MiB/s, by the clock,
so that a slow disk gets larger steps and not a backlog. Truncation would corrupt a reader's view, and a reader may be another process, such as
a `cp`. So it starts only if the file has no other name and Linux grants a write lease, which proves that no other descriptor exists.
Removal is immediate when the log's disk is low, or a page node has over 32 runs.

`BackgroundWriter` uses `sync_file_range`. The two calls measured alike, and this one commits no journal on a file system that has one.
It has no pause, which gained little and cost a third of the throughput.

Recycling segments was not built. A stale frame fails its position check, but a stale payload is the client's bytes, and could hold a valid
frame for a future position. Zeros exclude that, and writing them costs about 0.6 ms at p99.

## The CPU

The same program on three CPUs, beside four threads that only compute.

| Remedy | p99 |
|---|---|
| None | 6.42, 4.62 |
| `sched_setattr`: writers' slice 100 us; 500 us | 3.86, 3.67; 5.67, 4.91 |
| Computing threads' slice 20 ms | 5.29, 5.85 |
| Computing threads in `SCHED_BATCH` | 5.14, 5.87 |
| At nice 10; nice 19 | 3.12, 5.64; 1.35, 2.69 |
| At nice 10, and writers' slice 500 us | 0.73, 0.73, with maxima of 8.4 and 4.0 |
| In `SCHED_IDLE` | 0.79, 0.63 |
| **`sched_yield` every 200 us** | 0.65, 0.76 |

Short slices were the expected winner, and did little. `SCHED_IDLE` starves merges on a busy node, and a starved merge that holds the store's
lock stops reads. Yielding happens only where no such lock is held, and after a long wait the thread runs for a quarter of it.

## Merges in step

Paced writes, gradual removal and yields (af280f4) did **not** move a cluster's p99: 50 ms, against 48 and 50. Its timeline had a spike every 6 s,
which is 64 MiB of log. Segment switches were the wrong guess, and the allocator's purge the next: `MIMALLOC_PURGE_DECOMMITS=0` and
`MIMALLOC_ALLOW_THP=0` left the spikes. `perf record -a` showed all three log nodes rebuilding a complete index run at once, with
tens of milliseconds in page faults, where nothing yields.

Each log node now ends its index runs a third of a run apart, and page nodes flush at intervals between 1.5 and 2 s, so that their merges drift
apart (c286e6f). The same build folds patches with one move (d240621) and prefetches them. These four were not measured apart.

The cluster is `porthold up --disposable --replicas 1 --fill-seed 0 --cache-size 1GiB --retention 10s --set log_retention=20s --fetch-delay 1ms..5ms`,
with `process.thread_count` 2 for the primary and 1 for the others, since default threads saturate these machines. The load is `bench --cluster`:
`payments` at 30,000 commits/s and 200 queries/s, 4 connections, one load thread, `commit_batch_interval = "1ms"`. No answer was wrong.

| Run | Machine | p99 / p99.9 on 32867a9, ms | With all of the above | Seconds with a p99 over 40 ms | Steal time, cores |
|---|---|---|---|---|---|
| 55 s | A | 43 / 70 | 19 / 49 | | 0.19, 0.01 |
| 55 s | B | 42 / 71 | 23 / 36 | | 0.06, 0.07 |
| 55 s | C | 51 / 73 | 32 / 54 | | 0.28, 0.20 |
| 280 s | B | 25 / 57 | 24 / 44 | 15, then 4 | 0.02, 0.16 |
| 280 s | C | 54 / 123 | 27 / 47 | 58, then 12 | 0.22, 0.21 |

The 6 s period is gone. A second of 50 to 100 ms remains about 52 s into a run, when the first 25 runs are merged. Profiles of such merges are
dominated by the kernel clearing new page cache, which takes these machines about 10 ms for 2 MiB. That it causes the spike is not proven.

**The cost.** On machine A, two page nodes caught up 1 GiB of filler (`fault lag --bytes 1GiB`, then `--bytes 0`) in 10.5, 11.4 and 10.1 s, against 8.4, 9.6
and 8.7 s. A wiped copy was back in 2.5, 2.5 and 2.3 s, against 1.7, 2.1 and 2.4 s.

## Waits in sequence

The leader already sends entries before its own sync, and commits on any two nodes. The primary's driver did have a wait to remove: while
commits kept arriving it ran up to 128 rounds before the log writer, on the same thread, could send. It now yields after each.
Commit p99 in ms, in three alternating runs of 15 s with 12 connections, with the next section's changes:

| Machine, primary threads, commits/s | Before | Yielding |
|---|---|---|
| A, 3, 50,000 | 37.6, 34.9, 73.9 | 29.5, 29.6, 66.4 |
| B, 2, 30,000 | 10.3, 9.2, 9.9 | 11.0, 8.4, 9.7 |
| C, 4, 30,000 | 16.0, 18.3, 18.8 | 16.5, 18.2, 17.7 |

## 100,000 commits a second

These runs are a local `bench` with two shards and default threads, data in memory, on 16 CPUs of a machine at a load average of 86 to 146.
Their latencies mean little.

With 8 connections exactly an eighth of the commits timed out, and with 128 about a sixteenth. The cache lock's spinning (0.9 core) looked like
a livelock, and was not. The failures were the connections of the first worker, where the sequencer takes about 0.8 core. A connection with a backlog is never
idle, so it is never transferred. A primary with four or more workers now gives the first no new connection.

The sequencer's largest cost was `apply_to_slice`. A hot page's overlay entry is never retired, and grows to hundreds of runs. It is now split
into regions of 256 bytes. A dense image would be faster still, but takes 9 KiB for each such page.

With both, on machine A with 4 primary threads at 50,000 commits/s, p99 was 154 and 93 ms with no failure, against 308 and 906 ms with 4,402.
They were not measured apart.

At 100,000 the loaded machine gave no reliable comparison. These are all of the runs, of 15 s each. In the worst of either version the page nodes
got 2.0 to 2.2 cores instead of 3.3, which suggests that other work held the CPUs.

| Version | Connections | Commits/s within the timeout |
|---|---|---|
| Before | 8 | 87,491; 87,506 |
| Before | 128 | 94,171; 56,269; 88,122 |
| Both changes | 8 | 0 |
| Both changes | 128 | 55,379; 98,960 |
| Both, and the driver's yield | 128 | 74,210 |
| Both, and the driver's yield | 16 | 99,990, with no failure, at a p99 of 135 ms |

Not solved:

- 100,000 commits/s is not confirmed on a quiet machine.
- A promoted replica keeps the connections that its first worker had.
- The sequencer's remaining time is cache misses on requests that other cores built, and applying the batch.
- Four page nodes took 3.4 cores: 16% in context switches and wake-ups, 8% in memtable inserts and about 17% in building pages. No change was made to reads.
