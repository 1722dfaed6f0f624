# The outage of a mass restart

Unless stated, figures are from `porthold bench mass-restart` on 30 reserved cores of a 32-vCPU AMD Zen 5 VM, with data on tmpfs and no LTO.
The 40 replicas share 13 cores. **Each figure is one restart.** No run had a wrong answer.

## Problem

On fa517c0 a restart failed 9,100 and 6,400 queries, and the warm-up 1,400. p99 stayed over 200 ms into the sixth second.

| After the kill | What happens |
|---|---|
| To 0.45 or 0.52 s | The kernel frees about 250 MB of private memory for each replica: 3.0 core-seconds, of which 2.6 are under spin locks. **It closes the sockets only afterwards** |
| The next 0.11 s | The supervisor starts 40 processes. Each listens 10 ms after its start, and subscribes 10 to 40 ms later |
| To 0.9 or 1.0 s | The three load threads reopen 20,000 connections |
| To 1.2 or 1.5 s | Page sets load |
| To 5.7 s | The page service is at its 100,000 fetches a second |

The primary takes 48,000 of those. Warm replicas need 40,000 and cold ones more than the remaining 52,000, so whatever an outage adds to the backlog fails or drains slowly.
The replicas that return first get the outage's queries, up to 30% on one, and a page node gives each client an equal turn. Prewarm and readahead made 0.5% of the fetches, and hedges 2%.

## Changes

These runs were **scaled down** to 512 MiB of lag.

| Variant | Last exit | Failed in a restart | In the warm-up | Backlog gone after |
|---|---|---|---|---|
| The tail and the index in shared memory, first restart | 0.64 s | 9,894 | 1,359 | 5.8 s |
| A later restart, with each node started at its own exit | 0.29 s | 4,033 | | 5.8 s |
| Deferred teardown (not kept): started together; each at its exit | 0.09 s | 5,449; 5,555 | | 5.8 s |
| Row 2, `MADV_RANDOM`, and fragments from the tail (518f25a) | 0.23 to 0.28 s | 4,755, 3,346, 4,218 | 248 | 3.6 to 4.4 s |

**Shared memory alone made the first exit slower.** Unmapping probably moves each new page to the active list under one lock, since `MADV_RANDOM`, which turns that off, removed it.
Eight plain processes with 176 MiB each, in ms:

| Memory | Commit: first, third process | Exit: first, third process |
|---|---|---|
| Private | 120, 109 | 59, 59 |
| Shared | 181, 43 | **103**, 15 |
| Shared, `MADV_RANDOM` (chosen) | 191, 42 | 18, 15 |
| Shared, collapsed to huge pages | **618**, 23 | 1, 1 |

Collapsing stalls the workers (`cold-start-memory.md`). A table is zeroed and gets its space 256 KiB ahead of its use, so no old byte is read and an idle cache takes nothing.
Without space it continues in private memory. The undo log and the tail's hash table stay private: they can be accessed beyond a prefix.

**Deferred teardown** (`experiments/prototypes/deferred-teardown.diff`) leaves the memory to a second process, so the sockets close at once. The load threads then
had all 20,000 closes together and were 140 ms late, so nothing was gained.

**Fragments from the tail.** A commit fetched 8 bytes that a record in its own tail had overwritten. Without those fetches the primary makes 44,000 a second, which
adds a third to the spare capacity. That shortened the drain, and the outage had not.

**The supervisor's share.** With 2 GiB of lag and 4 cores of steal time, starting each node at its own exit failed 9,914 queries, and waiting for all exits 11,730. The median first answer came after 0.88 and 1.16 s.

## At full size

Alternating runs with LTO and a real disk, on a 32-vCPU VM that ran nothing else. The build is 5c1dda7's change on an earlier parent.

| | Failed queries | From 5 s on: failed; p99 | The VM's wait for the host's cores |
|---|---|---|---|
| 23d1ca3 | 31,597, 20,820, 20,646 | 495, 0, 0; 142, 16, 17 ms | 178, 19, 8 s |
| Now | 14,169, 13,490, 13,022 | 0, 0, 0; 17, **70**, 17 ms | 61, 94, 2 s |

**That is 65%, and the target is half.** An earlier series is void: with 9 to 16 cores of steal time, both builds failed 69,000 to 311,000. The scaled runs had hidden three things:

- Page sets of 16 MB saturate the replicas' cores from 0.8 to 1.6 s, so the port refuses new queries: up to 4,000. Verifying the sets takes 0.8 core-seconds, and page faults 1.4.
  Summing a word's fields in pairs (`experiments/prototypes/page-set-pairwise-sums.diff`) took a set only from 22 to 19 ms.
- The load threads are 80 to 100% busy before the restart, and up to 200 ms late in it. That is the harness, which was left unchanged.
- 7ef576f made new queries yield after a single refusal, which sheds a backlog that would drain in time. The table's build lacks its fix, 7beae4d. With a prototype of that, the warm-up failed 239 instead of 1,618,
  and a whole run 10,153 instead of 16,258, although its host withheld 4 cores.

With that fix, at 834a0f7, the target holds. These runs alternated on 30 reserved Zen 5 cores, with LTO and a real disk.

| | Failed queries | From 5 s on: failed; p99 | Slowest first answer |
|---|---|---|---|
| 23d1ca3 | 27,430, 25,027, 22,324 | 0, 483, 74; 24, 26, 37 ms | 1.5, 1.9, 1.6 s |
| 834a0f7 | 9,930, 7,294, 7,660 | 0, 0, 0; 18, 18, 18 ms | 1.1, 0.8, 0.8 s |
| The same with `readahead=false`, once | 7,440 | 0; 15 ms | |

Each build ran its own harness, and the newer has a fourth load thread, whose share was not measured. The prefetch of [dense extents](dense-extents.md) costs no more than the runs' spread.
In the first run, 8,000 of the failures were on two replicas, which got the queries that the outage had delayed.

## Spikes after the drain

Single seconds had a p99 of 30 to 90 ms while commits were unaffected. I guessed that the clients oscillate between two copies. **That was wrong.** In the routing simulation,
with 40 replicas and a primary on two servers, one of which stalls for 10 ms every 2 s, fetch p99 is:

| At 88% and 94% of the capacity | ms |
|---|---|
| The policy | 35, 62 |
| No node counts as slow | 43, 59 |
| No hedges or probes | 9, 12 |
| No hedge to a node whose mean latency exceeds the hedge delay | 15, 22 |

Each stall releases about 850 saved hedges, three times the capacity that it lost. The last rule was not kept, because it fails `slow_or_distant_servers_are_not_taken_for_a_queue`.

## 200 replicas on one machine

Replay alone would need the whole machine at 30,000 commits/s. So this is **scaled down** to 20 cores, of which the services and the load share 5, with
`--set` of `replicas=200`, `commits_per_second=10000`, `queries_per_second=30`, `connections=40`, `cache_size=16MiB`, `log_memory=32MiB` and `fault.0.bytes=256MiB`.
Before the restart the replicas take 11 MB/s from the log, which is three subscriptions.

Replicas that start before their parents subscribe to the log: about 90 did. A new status call then took over 2 s on the log's busy workers, and was repeated on new connections.
So the roots stayed `LOADING`, and nobody could leave the log.

| Variant | All have answered after | Failed queries |
|---|---|---|
| Before | 10.5, 10.4 s | 47,900, 30,700 |
| Started in order, after all exits | 6.0 s | 27,600 |
| Attempts of 8 s | 7.0 s | 29,700 |
| Status calls on the log's first worker (5c1dda7) | 3.4, 6.1 s | 11,600, 23,100 |

With five replicas serving `LATEST`, that also took the log from 1.95 and 1.88 cores to 1.68 and 1.75. Those runs were too short of cores to show its effect on commit latency.

## Light subscribers

`examples/light_subscribers.rs` shared 20 cores with a `payments` cluster. Each subscriber reads the log's end and waits for its records.

| Subscribers | Commits/s | Wait: p50, p99 | Out of the log, MB/s | Failed commits |
|---|---|---|---|---|
| 200 | 3,000 | 4, 35 ms | 10 | None |
| 200 | 30,000 | 6 ms, 2.4 s | Up to 1,650 for 8 s, then 87 | None |
| 1,000 | 3,000 | Did not finish | Up to 1,020, and under 100 after 13 s | 3,083, at the start |
| 1,000 | 30,000 | Did not finish | 1,000 to 1,800 | **Most** |

200 subscribers took 7 cores even at 3,000 commits/s, so 1,000 do not fit. What limits the design is that **nothing bounds the log's direct subscribers**: a child whose parents are
starting or short of CPU reads the log itself, and a parent that started later cannot serve its first records. In the steady state the tree holds.
