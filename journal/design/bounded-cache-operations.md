# Operations on the whole cache, in bounded steps

## Problem

At 48 GB the cache has 5.7 million frames. A warm restart failed tens of thousands of queries, and a growth after a
shrink stopped the node for 28 s. Both did work for many frames under the cache's one lock. A review of every hold
of that lock, and of every step on a worker, found more of the kind:

| Where | Work in one hold or step | Now |
|---|---|---|
| Linking after a restart | 8,192 frames with no prefetch, and an unfair unlock | 512 frames, prefetched |
| Growth after a shrink | `fallocate` of every regained frame, and a push of each to the free list | They are allocated like new frames |
| Growth past the first size | A rebuild of the hash table, and a copy of the removal counts | An incremental rehash. The counts have address space for every frame |
| Any resize | A filter of the free list. Freeing the ghosts and up to 256 MiB of undo log | A bitmap in a B-tree. Freed without the lock, or 2 MiB at a time |
| A miss during a shrink | Evictions until a victim was below the new limit | The limit falls step by step, so every victim is |
| An eviction after many removals | Up to a quarter of the frames' obsolete entries | 512, and then any frame is taken |
| An insertion in an eviction queue, or in the discards' link log | A copy of the array when it doubled | Blocks of 512 |
| Clear, shrink and demotion | Bounded holds, but one other acquisition between two of them | A sleep as long as the hold |
| A long discard | The pass, the sort, the removal and freeing the index, with no yield | Chunks with yields |

Metrics, the status, the tuner, and the hot lists of prewarm and handover needed no change. They hold the lock for a
constant time, and list the pages on other threads.

## Choices

**Regained frames.** Allocating them in chunks outside the lock would keep the node running, but the command would
take 28 s and commit memory that nothing uses yet. Instead a shrink lowers the count of allocated frames. The obvious
form of that is wrong: adopting a frame resets its sequence number and its guard count, so a reader that stalled across
both resizes could accept a torn copy. So a second count says which headers this process has used, and those are never
reset or freed. A shrink therefore keeps 100 bytes for each former frame.

**The hash table.** Attached readers of the previous release know one array and one count of buckets, so a second
table would change the shared layout. A table sized for the machine's memory would cost a small cache 0.4% of that
memory. So both counts share the one array during a rehash. Readers use the new count at once, and the writer
searches both chains. A read of a frame that has not moved takes the lock and moves it, as after a restart.

**A long discard** could be published at once by starting a new generation. That makes every read a miss until the
frames are revalidated, for each long discard. It was not built.

## Measurements

CPU time of one step on a pool of 6 million frames of 64 bytes, in the test profile, with 256 frames a step:

| Step | Median | Maximum |
|---|---|---|
| Rehash | 61 us | 136 us |
| Clear | 72 us | 199 us |

A waiter spins for about 50 us before it parks, so the step is now 128 frames.

### Real processes

`regrown_cache_stops_node.py` grows a primary's cache from 1 GiB back to 12 GiB. Before, the command took 4.2 s and a
commit timed out. Now it takes under 10 ms, and the slowest commit 24 ms. That is one run each.

`large_cache_operations.py` ran with 48 GB, 30,000 commits/s and 10,000 queries/s, with the log on a tmpfs. The machine's
32 cores had a load average of 45 to 125 from other work, and 0.04 cores or less of steal. **These runs do not show that
no request fails:** commits failed in the control, and in periods with no operation. Each cell has the failed queries and
commits of the 7 to 13 s from the operation's start. The primary's restart includes its downtime.

| Node | Restart | Shrink | Regrowth | Growth with a rehash | Clear | Peak and rule, MiB |
|---|---|---|---|---|---|---|
| Replica with an SSD tier | 0, 1,351 | 0, 28,609 | 0, 20,495 | 0, 1,267 | 0, 0 | 45,872 of 46,641 |
| Its control: a cold restart, no command | 0, 1,009 | 0, 11 | 0, 3,906 | 0, 0 | 0, 2,745 | 45,796 of 46,545 |
| Primary, 87% full at the restart, one hold for each yield | 2,932, 616 | 0, 0 | 0, 0 | 3,660, 6,130 | 6,531, 11,066 | 45,969 of 46,456 |
| Primary, one hold for each yield | 31,055, 40,610 | 18,899, 18,534 | 2,080, 1,906 | 0, 0 | 345, 495 | 45,966 of 46,456 |
| Primary | 6,441, 9,420 | 45,945, 71,877 | 5,356, 16,498 | 0, 0 | 0, 0 | 45,915 of 46,456 |
| Primary | 24,713, 29,260 | 6,190, 0 | 0, 0 | 3,041, 3,015 | 392, 0 | 45,957 of 46,360 |

No answer was wrong. Two earlier runs at 40,000 queries/s failed tens of thousands before any operation.

**Unresolved.** In three runs the primary had linked only 44 to 75% of its frames 13 s after its restart, so the shrink
overlapped the linking. Batches of holds between yields did not clearly change that. The primary was short of CPU, but
whether that is the whole cause needs a quiet machine, and a cold control on the primary.

A primary with 2 GiB peaked at 2,529 MiB of the rule's 2,632, after 5 million commits at 2,000 queries/s.

### On a quiet machine

`large_cache_operations.py` ran at 06f46ae0 with its defaults (48 GB, 30,000 commits/s and 40,000 queries/s), on an otherwise idle
32-vCPU AMD EPYC machine with the log on a disk. That is **one run each**, with a mean of 0.1 cores of steal. No answer was wrong.
Each cell has the failed queries and commits.

| Node | Restart | Shrink | Regrowth | Growth with a rehash | Clear | Peak and rule, MiB |
|---|---|---|---|---|---|---|
| Replica | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 45,747 of 46,160 |
| Primary | **37,777**, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 45,911 of 46,456 |

**The primary's warm restart fails the script.** It failed 19,792 queries in the second of the kill, and 9,022, 4,571 and 4,392
in the next three. The cause was not examined, and no cold control ran. Both nodes had a full cache again 13 s after the restart.

On the replica and the primary, the shrink took 3.3 and 3.9 s, the regrowth 0.01 s, the growth with a rehash 5.3 and 7.2 s,
and the clear 7.3 and 7.5 s. The worst query p99 of a second during those commands was 12 and 54 ms.

`warm_restart_stalls_large_cache.toml` failed no query and no commit in one run, limited to 26 cores, with 0.06 cores of steal. The replica answered
after 189 ms, and the query p99 of the first three seconds was 82, 16 and 6 ms. An earlier run's result was lost to an error in the script that summarized it.
