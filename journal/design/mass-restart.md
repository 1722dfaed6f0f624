# Forty cold replicas on one machine

Each figure is one run of `porthold bench mass-restart` on a 32-vCPU AMD EPYC VM with nothing else in it. Its host was
shared, and the same commit varied by a factor of two in p99. The current figures are in `docs/performance.md`.

## Problem

From 5 s after the restart, query p99 was 248 ms and 44% of commits failed. The first explanation was that the machine
was saturated. **It was wrong:** a profile of the whole machine showed 6.7 idle cores. There were three causes.

| Cause | Evidence |
|---|---|
| Loading the lag window took a minute | Inserting 24 million pages into the window index took about 85 ns each in the profile, or 2.1 s of CPU for each replica. Paced to a tenth of a core, it had read 9 of 41 MiB after 15 s. Meanwhile every miss read the log, 38,000 a second |
| A per-page read cost the log 65 to 140 us | Any patch that was not in a fold went to the blocking pool, and was planned twice. The log's workers, which also run Raft, used 5 to 6 of their 6 cores |
| The kernel queued threads while cores were idle | The generator was up to 45 ms late at p99 before any restart, with 7 cores idle. Dividing the cores removed that. The scheduler's shortened search for an idle core under load is the suspect |

## Page sets

The arrays chosen here were later replaced: see `page-sets.md`.

| Option | Cost for 2 GiB of filler | Verdict |
|---|---|---|
| Insert into the window index | 2.1 s, from the profile | Kept for small sets, and beyond the budget |
| The same, sorted by bucket first | About 0.4 s, estimated | It still sweeps 64 MiB for each set, under the cache's lock |
| One bitmap of all pages | About 0.3 s, estimated | One bound for the whole window: as the service advances, up to 6% of misses read the log needlessly |
| A sorted array for each set | 2 ms a set to build, outside the lock | Chosen |

An array keeps 16 bits for each page and a directory by the higher bits: about 52 MB for 2 GiB of filler, in the quarter
of `log_memory` that had been left for sets in transit. `last-written-index.md` rejected a set for each segment because 32
Roaring probes took 19 to 37 us. Here a probe is two loads, and those of all sets overlap. The live index still has the
better lookup, so the arrays hold only what came before the start, and each is freed when the page service passes it.
Making the lookup ignore the arrays fails the simulation within a second.

Decoding then became the largest cost: 2.6 cores, or 10 ns a page, since varints of 1 and 2 bytes alternate at random.
The decoder now has no branch on those two lengths.

## Steps

| Change, each on top of the last | Window loaded after | From 5 s on: failed queries | p99 of the rest | Failed commits | Failed commits in the first 5 s |
|---|---|---|---|---|---|
| None | Over 15 s | 1.3% | 203 ms | 13% | 20% |
| Arrays | 5 s | 0.29% | 91 ms | 0.38% | 29% |
| A thread for each core, inline log reads, divided cores | 5 s | 0.04% | 46 ms | 0 | 0 |
| The faster decoder, on a host short of cores | 5 s | 1.4% | 298 ms | 0 | 0.08% |

The VM waited 110 s for the host's cores in the last run, 106 s in the first and 34 s in the third, so the last row says
little about the decoder, which was not timed alone. **The target of 25 ms is missed.** Before any restart those two runs
already had a p99 of 27 and 34 ms: replay and queries take 11 of the replicas' 15 cores, and fetches 88% of the service's
capacity. Any stall then ends in refusals, and the shorter queues of `overload.md` probably make that likelier. One run
with 2 unpinned workers for each log node and 6 load threads had 0.05% refused and 24 ms. The next thing to cut is replay:
0.25 core for each replica, with about 1,400 wake-ups a second by the log's pacing.

Inline log reads (`RWF_NOWAIT`, as in the page service) were not measured alone. With them and a thread for each core,
the log used 3.5 cores at 16,000 reads a second, against 5.0 before.

## Dividing the cores

These runs had 512 MiB of lag, and cover 5 to 10 s after the restart.

| Layout | Query p99 | Commit p99 | Failed commits in the first 5 s |
|---|---|---|---|
| None, default threads (on a busier host) | 449 ms | 411 ms | 5.8% |
| None, 4 primary workers, 1 for each page node, a third of the log's wake-ups | 33 ms | 29 ms | 3.3% |
| The same, and replicas at nice 10 | 29 ms | 20 ms | 1.9% |
| Replicas on 14 cores, the rest on 18 | 26 ms | 32 ms | 0.15% |
| Replicas on 13, every other worker and load thread pinned | 14 ms | 15 ms | 0.33% |
| Replicas on 13, primary and page nodes pinned, 2 log workers, a third of the wake-ups | 16 ms | 16 ms | 0.01% |

The last two were level at 2 GiB too, and the pinned one is the rule that the other scenarios already use. **This changes the
benchmark, not the product:** it stands for replicas being other machines than the primary. The forty replicas now have
less CPU than before, not more.

## What cannot be shown here

- In the second of the restart the generator closes and opens 20,000 connections and is 200 ms late, so commit p99 in that
  second is about 500 ms. The longest gap between acknowledgements is about 40 ms.
- Most queries that were scheduled while every replica was down are refused: their fetches exceed the service's capacity.
- Ten times the queries are 640,000 commands a second, which this machine can neither send nor serve. The generator was
  940 ms late, so the time to a refusal says nothing. On undivided cores 65% of commits failed, and on divided ones 0.4%.
  No answer was wrong, and a replica stayed under 520 MiB.
