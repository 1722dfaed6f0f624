# The main job: from a collapsed primary to the limit of wake-ups

Figures here are single runs on a 32-vCPU Firecracker VM (AMD EPYC) whose host was shared, often while it
was also compiling. They explain decisions. The current figures are in `docs/performance.md`.

## Roofline

A query is four request and reply pairs on loopback TCP, and about one fetch.

| Stage | Floor on this VM | At 50,000 queries/s |
|---|---|---|
| Client port | 10 us a request for a server that does nothing, 97% of it in the kernel | 2.0 cores |
| Fetch client | 5 to 6 us at saturation, 14 us on one busy thread | 0.3 to 0.7 |
| Cache: eight lookups and an install | Under 5 us (an estimate) | 0.25 |
| Replay | 0.8 us a commit with batches, plus the stream | 0.1 to 0.2 |

So the target needs about 3 of 4 cores with no waste at all, and a p99 that survives 75% utilization.

## The collapse

The first full run acknowledged 0 to 4 commits a second of 30,000, with half the machine idle.

| Guess or change | Result |
|---|---|
| The load generator's resends tripled the load | True, and capped. Still collapsed |
| Refused reads took the sequencer's lock; the driver yielded every 128 commits | True, and fixed. Still collapsed |
| Nice-19 builds were harmless | Wrong: scheduler autogroups gave each of them as much CPU as the cluster |
| mimalloc, and spinning 50 us before parking on the cache's lock (measured together) | 89 to 15,538 commits/s, at different background loads |
| More or fewer threads | 2 threads gave 9,000/s and 4 gave 18,000, with cores to spare |
| **First touch of memory** | The cause |

The clue was a run that reached 30,000/s in the second in which its cache became full. On this VM a
thread commits fresh memory at about 240 MB/s, and a cold primary fills 370 MB/s. Allocation overtook the
thread that commits memory ahead, and then took 8 ms huge-page faults while holding the cache's lock. The
cache now counts as full until more memory is committed, by two threads. With no other change, on a VM that was also quieter, that took the primary
from 18,000 to 30,000 commits/s, with no failure after the second second.

## What remains

Every profile after that is flat. On a replica at 15,000 queries/s, 56% is in the kernel (`sendto` alone is
32%, since on loopback the sender also runs the receiver's TCP and wakes it), and the hottest function of
our own is 1.6%. CPU follows the number of messages and threads, not the work:

| 6,000 commits/s and 4,000 queries/s: cores used | Log | Pages | Primary | Replica |
|---|---|---|---|---|
| 1 thread a node | 2.1 | 1.5 | 0.9 | 1.0 (saturated) |
| 2 threads | 2.5 | 2.5 | 1.5 | 1.3 |
| 4 threads | 3.1 | 3.4 | 2.1 | 1.6 |

| Tried | Result | Kept |
|---|---|---|
| Two threads for each service node on a shared machine, not four | 3.6 against 3.8 cores of page service at 68,000 fetches/s, within the noise | Yes |
| 400 us ticks on busy fetch streams, not 200 | Not measured alone | Yes |
| 2, 3, 4 or 8 appends in flight | 2 fell behind in one run. 8 sent 2.5 times the appends of 3 for the same latency | 4 |
| Per-thread counters, smaller miss futures, spinning on the dispatcher's lock | Not separable from the noise | Yes |
| Reno instead of BBR on loopback, to avoid pacing timers | No difference in two alternating pairs | No |
| A 300 us scheduler slice | No difference in two pairs | No |
| Port loops on dedicated threads | Better in two pairs with the VM overloaded, worse in four comparisons without (query p99 75 to 328 ms against 33 to 61) | No |

A replica spends about 150 us of CPU on a query with 1.4 fetches, against a floor near 60. The gap is
wake-ups between Tokio workers and cache lines that move between cores: a fetch crosses the port's loop,
the HTTP/2 task, the stream task and three locks. The next design to try is a thread for each core that
owns its connections and its own fetch streams, with plain framing in place of HTTP/2. [thread-per-core.md](thread-per-core.md) has the result.

## Under lag, against fa517c0

`payments-lag` at 150,000 queries/s through `client`, in three alternating pairs on a Zen 3 machine with a busy host. Query p99 in ms, and the cores withheld:

| fa517c0 | 295ec68 |
|---|---|
| 1,000 (2.9); 13 (0.08); 502 (0.26) | 1,000 (4.7); 488 (0.25); 1,000 (9.3) |

Both builds saturate once the lag begins, and the two runs with equal steal time are alike. That shows no regression, and is too noisy to exclude a small one.

## Commit 9cab7178 against 0.4.0

Three alternating runs of `porthold bench payments --set duration=12s` on a 32-vCPU AMD EPYC VM, in order: `client` at 150,000 queries/s
and `resp` at 50,000. All were valid, with no violation.

| Interface | Build | Query p99, ms | Failed queries | Commit p99, ms | Replica, us a query | Client, us a query | Steal time, cores |
|---|---|---|---|---|---|---|---|
| `client` | 0.4.0 | 49, 10.1, 99 | 0 | 10.4, 8.3, 9.0 | 22.6 to 23.1 | 31.4 to 32.1 | 0.23, 0.03, 0.19 |
| `client` | 9cab7178 | 1,000, 504, 21 | 47,819, 5,152, 0 | 12.3, 13.1, 8.5 | 22.1 to 23.0 | 30.9 to 32.0 | 1.81, 1.60, 0.09 |
| `resp` | 0.4.0 | 11.8, 8.4, 9.6 | 0 | 12.5, 8.1, 10.2 | 76.0 to 76.4 | 116 to 118 | 0.98, 0.02, 0.17 |
| `resp` | 9cab7178 | 10.7, 12.8, 10.3 | 0 | 9.6, 10.9, 9.1 | 76.0 to 76.3 | 117 to 118 | 0.47, 0.96, 0.26 |

The CPU cost is unchanged. Only two `resp` runs of 0.4.0 met the goal of 10 ms. The newer build's runs had more steal time, so the
latencies neither show a regression nor exclude one.
