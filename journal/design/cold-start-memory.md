# Where a cold start's time goes

Figures are from `porthold bench mass-restart` on 28 cores of a 32-vCPU AMD Zen 5 VM, of which the 40 replicas share 11 and keep over 9 busy. Data was on tmpfs,
the build had no LTO, and other builds kept the load average near 50. No run had a wrong answer. To compare variants, one run restarted the fleet every 13 s, and a temporary
patch chose the variant at each start. **Each row is one restart,** and two restarts of one variant differed by half.

## Problem

23d1ca3 failed 32,026 queries: 6,600 in the warm-up, which is a cold start too, and 24,000 from the restart on. The slowest replica answered after 4.1 s.
With cheap log reads and the new routing it was 37,587 and 4.7 s. The log was not the limit, at 35,000 reads a second. For two seconds the page service was not either.

## Changes

| Change | Why |
|---|---|
| Threads commit the log tail, the last-written index, the undo log and the commit ids ahead of their use (17cb210) | When the tail first wraps, replay touches all 16,000 pages of the index at once, under the cache's lock |
| A cold start keeps the shared memory (831f480, 264c067) | Freeing it and committing it again both cost CPU, and the second holds the process's `mmap` lock |
| A page set is verified by sums over each block (6d903ce) | Decoding each of 23 million pages took 79 ms a replica, the largest item in a profile of the start |
| The descriptor table is grown before the first thread (dc28abf) | Each later doubling blocks `accept` for an RCU grace period |

Memory is committed in proportion to use: nothing until 256 KiB are written, then up to 8 MiB ahead. The index follows the tail, and a hash table is committed whole once an eighth of its
pages are touched. So a small or idle cache starts no thread. A skip now keeps the tail and the index, and a lookup skips an index that holds nothing above its floor.
The commit id table's share was not measured.

A cold start sets the marker's LSN to one that no log reaches, and keeps its generation. The existing proof then refuses the frames, the new process starts a higher generation, and
its marker counts only frames that it has taken over. So neither it nor a later warm start can use an old frame, and the file's format is unchanged.
My first version changed only `--cold`, and the benchmark showed no gain: the supervisor deleted the file itself.

## Each by itself

The first series had huge pages for the tail, the index and the undo log (`experiments/prototypes/history-huge-pages.diff`). I expected them to be cheaper to commit and to free.
**They were the worst change of all.** Sampling `wchan` showed the first worker waiting for the `mmap` lock, which advice and collapses take exclusively.

| Variant | Failed queries | First fresh answer: median, slowest | First worker waits for the `mmap` lock, first 3 s |
|---|---|---|---|
| Base pages (chosen) | 14,497 | 0.6 s, 0.9 s | 0% |
| Nothing committed ahead | 22,397, and **16,233** when the tail wrapped | 1.0 s, 1.2 s | 0% |
| Huge pages, twice | 20,663; 31,277 | 1.2 s, 2.3 s; 0.9 s, 2.8 s | 44%; 58% |
| Huge pages, shared memory deleted | 38,584 | 1.9 s, 3.1 s | 77% |
| Huge pages, descriptor table not grown | 24,431 | 0.9 s, 2.7 s | 53%, and 2% for RCU |
| Huge pages, every page of the set decoded too | 84,903 | 1.3 s, 6.9 s | 80% |

The descriptor table's gain is within the noise, apart from that 2%. The last row is far more than 3 s of CPU can explain, so it was probably disturbed.

Committing ahead has a cost: from 6 to 10 s after the restart p99 was 28 to 42 ms, against 15 ms without it. The threads compete with the workers for the 11 cores.
Keeping these tables in the shared memory too would remove that, and was built later: see `restart-outage.md`.

## What remained: refusals

With those changes, most failures after the first second were `OVERLOADED` after 20 to 60 ms, with 950 ms left. A cold fleet asks for about 110,000 fetches a second for three seconds, of a
capacity of 100,000. The page nodes refused the excess, the retry budget ran out, and each failed fetch wasted those of its query's other pages. With the page nodes' plain queues,
which refuse nothing early, a second series gave:

| Variant | Failed queries | First worker waits for the `mmap` lock |
|---|---|---|
| The warm-up | 1,315, against 15,909 in the run of 37,587 | |
| A restart | 10,744 | 0% |
| The threads yield after each 128 KiB (not kept) | 13,123 | 0% |
| Shared memory deleted | 20,749 | 28% |

Killing and starting 40 processes takes 0.8 s, in which 13,000 queries are scheduled. They need about 50,000 fetches that the page service has no room for within their timeout.
So I estimate that about 10,000 failures are this scenario's floor, unless the downtime shrinks.

## Result

One run each, on cfbc8ff with the plain queues and without the egress pacer. The natural lag is `examples/scenarios/mass-restart-natural-lag.toml`
**scaled down** to 55 s of lag, about 0.6 GB.

| | Failed queries in all | Slowest first answer | From 5 s on: failed, p99 | Failed commits |
|---|---|---|---|---|
| 23d1ca3 | 32,026 | 4.1 s | 541, 120 ms | 2,949 |
| Now | 13,268 | 1.2 s | 0, **37 ms** | 0 |
| Now, natural lag | 13,192 | 1.3 s | 0, **390 ms** | 0 |

**The target of 25 ms is missed.** Reads that queue instead of failing take until the seventh second to drain: p99 is 183 ms in the sixth, and 18 to 29 ms in the next eight.
Under natural lag the generator was up to 334 ms late until the ninth second, so that run cannot show the replicas' latency. Afterwards p99 was 27 to 51 ms.
