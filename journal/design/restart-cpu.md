# A mass restart that is short of both CPU time and fetches

Figures are from `mass-restart` on a quiet 32-vCPU Intel Xeon (Emerald Rapids) VM, with under 0.1 core stolen. The forty replicas share 14 cores unless stated.
No run had a wrong answer or a failed commit. Experiments had no LTO, and restarted the fleet every 5 s with another variant. **Each figure is one restart.**
One variant's restarts differed by a factor of three or more, and a run's first was usually its best, so only large differences mean anything.

## Where the time went

c2db3aff, with LTO and four load threads, failed 1,217 and 1,417 queries, with a commit p99 of 32 and 26 ms. The limit is no failure: the page service has
54,000 fetches a second beside the primary's 46,000, and a cold fleet needs about 40,000 with peers. Without them it needs 55,000, so an outage's backlog does not drain.

| After the kill, ms | First tenth | Half | Nine tenths | Waiting for |
|---|---|---|---|---|
| The old process has exited | 50 | 130 | 200 | CPU: 2 core-seconds, mostly the kernel's locks while it frees private memory |
| The new one runs | 60 | 220 | 340 | The supervisor, which deleted each directory (4 ms) before the next start |
| It replays | 150 | 330 | 530 | A core, and 11 calls of `fsync` |
| It has answered | 340 | 450 | 790 | A core, and its clients' connections |

| Cores in use | From 0.4 to 1 s | Steady |
|---|---|---|
| Replay | 2.2 | 2.7 |
| The client port, with the start of each miss | 2.4 | 2.0 |
| Peer reads, both ends | 2.6 | 1.9 |
| Fetch replies | 0.9 | 0.5 |
| Page faults and committing memory | 2.0 | 0.3, but 3.2 on memory that the host does not back yet |
| Membership, accepting, and the admin thread with its relays | 2.3 | 0.9 |
| Other system calls and the runtime | 1.6 | About 2 |

The last queries were those of the outage, on the replicas that returned first. A page node gives each replica an equal turn, and the kernel an equal share of the cores.

## Changes

| Change | Effect |
|---|---|
| A miss of a page that a peer keeps no longer rescans its dense extent | 0.45 core to none |
| Carry-less multiplication for the frame checksum of a change | About 0.5 core to 0.1 |
| A relay that waits for a CPU sends every 8 ms | Snapshot age p99 rises from 4 to 17 ms on busy cores. The saving was within the noise of 1 core |
| The supervisor deletes directories after the starts | 0.15 s less of its serial work. The last start still came after 0.3 s or more |
| A compute syncs one directory entry instead of 11 times | About 20 ms of a start. It was my guess for commit p99, **which it did not change** |
| Frames are committed 16 MiB ahead instead of 64, the index only after the start, and a relay without children keeps 3 MiB | Not measured separately. The profile charged them about 0.7 core-second |
| The tail is prefetched | Not measured |
| Queued fetches go by deadline | 782 failures without it, and 0, 553 and 422 with it: within the spread |
| The CPU's run queue decides whether owners are asked | Below |

**Commit p99 was the benchmark's.** Each load thread closed 5,000 sockets at once, and read no commit reply for 70 ms. Its lateness did not show that, since
the runtime polls the schedule between tasks. Sockets are now closed as they are reopened, which took the restart's second from 41 to 79 ms to 14 to 33. That is a correction, not a gain.

## Whether to ask owners

A peer read costs about twice a fetch's CPU time, and saves a quarter of a cold fleet's fetches. [A fixed bypass of 2 s](cold-fleet-start.md) ignored which of the two was short.

| Rule | Failed on 14 cores | With 2 GiB of lag | On 10 cores |
|---|---|---|---|
| Bypass for 2 s | 422, 1,044 | 1,328 (with LTO) | |
| Always ask | 50 to 1,851 | 798, 2,740 | 10,029 |
| Never ask | | | 2,902 |
| Bypass while waiting for a CPU, unless a fetch takes 25 ms | 63 to 690 | | 4,750 |
| The same, with 60 ms | | | 3,411, 5,349 |
| The same, with 100 ms (chosen) | | 0, 789 | See the result |
| The same, with 200 ms | | 603 | |

With 100 ms, only a replica whose own fetches queue asks owners, which lends it their turns at the page service. The wait comes from `/proc/thread-self/schedstat`.
A fetch's time includes the worker's own delays, so those are allowed for. Before, they counted as congestion, which turned peer reads back on just when CPU time was shortest.

## Not kept

- **Accepting no client until half of the fleet runs,** to spread the backlog. With 40%, 50% and 75% it failed 2,814, 159 to 1,340, and 636 and 3,485, against 50 without. Cores were idle meanwhile.
- **A low priority for the prefault threads** was not built. They hold the `mmap` lock, and a cache counts as full until they have run.
- **Huge pages for private tables** were not tried again. On this VM a new huge page is usually one that the host does not back.

## Result

With LTO, and with [page sets off the log's workers](page-sets-in-a-mass-restart.md). These runs did not alternate with the old build. The full scenario was ended at 21 s.
The others had no lag, and restarted at 6 s.

| Run | Failed in the warm-up | After the restart | Commit p99, ms | Slowest first answer, ms |
|---|---|---|---|---|
| c2db3aff, full, twice | 17, 89 | 1,183, 1,328 | 32, 26 | 665 in the second |
| Now, full, `resp`, twice | 0, 0 | **64, 93** | 12.5, 13.6 | 542, 617 |
| Now, full, `client` | 0 | **29** | 11.4 | 505 |
| No lag, `resp` | 0 | 0 | 9.8 | 536 |
| No lag, 10 cores | 0 | 665 | 8.8 | 879 |
| The same with `peer_reads = false` | 223 | 466 | 9.6 | 670 |

**The goal of no failure is missed.** What stands in the way:

- The replicas' cores are full from the kill until about 1.4 s, and half of the first second goes to exits, page faults and connections. The oldest queries finish at 0.85 s without lag.
- With lag, every miss also reads the log until the page sets have loaded: 62,000 reads in the first two seconds. That takes the oldest queries past 1 s.
- A read is still refused if the whole queue exceeds half of its remaining time, although an early deadline would now pass most of that queue. Admission has no estimate by deadline.
- The first timeout through `client` named the page service with `have_lsn` 2 GiB behind, so some miss may still wait for its catch-up. That was not examined.

## The last failures

These runs had LTO and 2 GiB of lag. One build traced each replica's slow reads and refusals, and the fleet restarted every 4 s with another variant.

- The first three replicas answer 40 to 100 ms after the first start, and the median one after 200 ms. In half a second they get 550 to 900 queries each, against 230.
- The sampled failures waited for fetches, up to 780 ms in one step, and about 10 ms for the log. One such replica had 929 fetches in flight, in order of arrival, and got a fortieth of the spare capacity.
- Nearly all refusals were the cache's. Without any refusal, they became timeouts.
- From the code, a load that expires between two requests, or that a miss has joined, names the page service and its position whatever it waited for. That probably explains the timeout that was 2 GiB behind. It is unchanged.

| Variant | Failed in each restart | `overload`: queries a second; failed hot queries |
|---|---|---|
| c2db3aff | | 15,773; 3,937 |
| Before | 87, 198, 273 | 14,097; 17,062 |
| No refusals | 359, 238 | |
| `LOADING` for a new replica's excess queries | 350, 242, 142 | |
| A: 3 of 4 reads go to the client with the earliest deadline | 62, 81, 156 | 13,755; 14,179, with 1 of 2 |
| A, and each client's reads sorted too. Not kept: its window would not see the queue | 3, 9, 60 | |
| A, and no refusals | 0, 0 | |
| B: admission counts only earlier deadlines | 87 | |
| A and B | 59, 18 | |
| The same, with an initial window of 64 | 10, 28 | |
| The same, always asking owners | 516, 615 | |
| A for 1 of 2 reads, and B | 3, 2 | **6,395**; 22,563 |
| **The same, but a client's queue that stands for 1 s goes by arrival, without B** (chosen, not traced) | 41, 0, 1, 53, 37 | 14,082; 9,268 |

Each `overload` figure is one run. **It is still worse than at c2db3aff,** probably because of the order by deadline in a queue's first second.

| The full scenario, ended at 21 s | Failed in the warm-up | After the restart | Commit p99, ms |
|---|---|---|---|
| `resp`, twice | 0, 1 | 0, 0 | **26.0, which is not valid;** 14.0 |
| `client` | 0 | 2 | 10.7 |

Commit p99 in the restart's second was 22 to 83 ms, against 43 and 83 before. Two of the three runs of repeated restarts were also invalid, at 23 and 25 ms. The cause was not found.
**No failure is still not assured.** Ten replica cores were not measured again, and the primary's fetches were not examined.
