# When a miss stops waiting for its owner

## The problem

The first rules, in [peer reads](peer-reads.md#when-to-stop-waiting), made a fleet under stress worse than one without peers.

- `mass-restart` fetched each page 1.6 to 1.8 times, and failed up to twice as many queries.
- An owner that was cut off from the page service delayed each miss by 20 hedge delays.
- On 40 separate machines with a round trip of 2 ms, a quarter of the misses never asked their owner. A replica from which its host withheld 4.6 cores failed 87,000 queries in 15 s.

Unless it says otherwise, a figure here is one run on a shared and overloaded machine, where only counts mean anything.

## Causes and changes

**Dense extents.** The counters of each second showed that over half of the peer reads after a restart were prefetches. Each replica found the 16,000 index leaves dense, and read all of them from their owners, in bursts of
256 that made those owners silent. A replica now loads only the pages of a dense extent that no peer keeps. The owners find the same extents dense.

**The evidence of an overload came too late.** The hedge delay followed the average of completed fetches, so at the start of an overload every read looked late. It now also follows the age of the asking replica's own fetches in flight.
If it has none, its first abandoned read becomes one. So one read finds out whether the owner or the page service is slow, and the others are repeated only in the first case.

**That made probes and the limit of 20 delays unnecessary.** An acknowledged read gets two hedge delays. If its fetch is still not done and the page service is not congested, the owner is **stuck**:
its hits are used, and its misses are fetched at once, until it delivers a page that it has fetched. It keeps fetching meanwhile, so no other probe is needed.

**Peers that wait for a CPU.** A silence of 5 ms is common on a starved machine. The delay now rises by a quarter when an answer is late, and falls by 1/2048 when one is not. It rises only if the last late answer was another peer's, so one slow peer
costs 5 ms. With 1/512, 2.6% of the reads of a test were still abandoned, which is above the goal of 0.02 fetches a query. A check that runs 4 ms late restarts each wait once, since the whole machine may have been paused.

**Distance.** The mean round trip includes each wait for a CPU, so near peers were bypassed. A peer is now distant only if, besides, none of its last 32 round trips was fast.

These five are commit 38b5e8dd, and were measured together. `mass-restart` with 16 replicas, 5,000 commits/s, 40,000 fetches/s and a lag of 256 MiB:

| | Fetches a distinct page | Prefetches a second, from 5 s on | Abandoned reads a second, from 5 s on | No failure from |
|---|---|---|---|---|
| Before | 1.46 | 9,000 to 25,000 | 570 to 1,800 | 5 s |
| After | 1.07 | 0 to 450 | 30 to 130 | 1 s |

**A sustained overload ended all sharing** (a2f80f31). [Admission](admission.md) lets a query's later steps queue for half of their time, and new work for an eighth. An owner saw each peer's read as new work, with a quarter of the timeout.
So it refused nearly all, and the asking replicas filled the page service's queue with pages that they did not own. Now the asking replica's own limit sets the read's deadline, and the owner applies that.
After a refusal for overload, the asking replica fetches only if the queue is under half of its limit. Twelve replicas, 4,800 queries/s and only 3,500 fetches/s, in the last three seconds of ten after the restart:

| | Failed queries a second | Owners' misses and refusals a second | Fetches a distinct page, in all |
|---|---|---|---|
| `peer_reads = false` | 2,480 to 2,650 | | 1.87 |
| Before | 2,030 to 2,310 | 50 and 6,600 | 2.13 |
| After | 1,560 to 1,810 | 1,600 and 3,800 | 1.47 |

**A starved replica** (132fe875). An unbatched peer read costs each end more CPU time than a batched fetch costs one. A refusal would cost the owner nearly as much as a page, so a worker whose own queries keep waiting over 30 ms says so in each reply,
and is then bypassed and probed. It bypasses its owners too. Neither applies while the page service is congested, which is then the scarcer resource. Only unit tests and the simulation cover this: its gain was not measured.

## On an idle machine

`mass-restart` at full size and commit 132fe875 made 1.20 fetches a distinct page against 2.43 without peers, and no query failed from 3 s on. `fleet-cache` with peers alone made 0.008 fetches a query, also 2 GiB behind, where it had made 0.071 on a machine that stalled.
The manual of commit 26a29a92 has both tables. Peers still failed more queries in the first 3 s, when the replicas' 14 cores were saturated.
The backlog rule could bypass them there, if late fetches alone did not count as congestion. It would trade fetches for failures, and was not tried.

That run also failed 42,000 queries in its first 10 s, while the primary was cold too, and the run without peers 170. The cause was [the machine](cold-fleet-start.md#the-warm-ups-failures-are-the-machines). It predates a2f80f31. After that commit, at an eighth of the rates with ten replicas,
63 queries failed in those seconds with peers and 1,605 without.

**A wrong guess.** The first second after a restart seemed to be lost in waits for connections, whose hedge delay grows with the slow fetches. Limiting that wait to the minimum delay (6edc7df4) failed 450 queries against 213 in one simultaneous pair of runs, and was reverted.
