# One registry, histograms, and naming the cause

## Problem

There were 199 metrics in three mechanisms (a macro of striped counters, structs serialized through JSON, and lists of pairs), with no help text and no histogram.
With fetches slowed tenfold, `top` showed no cause, and the only "p99" measured the injected delay.

## The library

| Option | Verdict |
|---|---|
| The `prometheus` crate's counters and histograms | Each update is an atomic read-modify-write on a shared line, and even [a plain increment](metrics-cost.md) was over the budget of a hit |
| `prometheus-client` | Its text format is OpenMetrics only, which would change what `/metrics` has served so far |
| Per-thread storage of our own, collected into the `prometheus` crate's model at each scrape | Chosen. The library encodes, and an embedding program can return the families from its own `Collector` |

The registry is a value of one scrape, not a global, because a process may embed several computes, and the simulation runs a fleet in one.

## What is timed, and where

- **A hit** reads no clock. The event loop already reads one after each connection's turn, and the turn's hits are counted together.
- **A load** keeps its time for each source under the cache's lock, from clock readings that it already had, and updates the histograms after the lock is released.
- **A request's waits** go to a task-local list, so that no function between the port and the cache has a new parameter. Waits under 1 ms are left out, so a fast request allocates nothing.
- **Starvation** is the lateness of a 100 ms timer on each worker. The kernel's run-queue delay would miss a stopped process and a node that its own load saturates.
- **Lag in seconds** is the age of the oldest unapplied end of the log that the node has heard of. Records carry no time, and clocks differ. It is a lower bound, and stays 0 on a node that is cut off.

## Naming the cause

`benchmarks/diagnosis.sh` applies each fault to a benchmark run. The first rule for a small cache, a miss ratio over 25%, fired in every run: the payments workload
misses that often at 512 MiB, and four times the size was estimated to miss as often. The rule now needs an estimated gain of 5 points, or a ratio over 75%.
A starved replica's fetches look slow too (75 ms at p99), so its other durations are ignored.

At a tenth of the main job's commit rate, on a busy machine, each of the five faults was named in the first frame, 3 to 5 s after it began or in a run that had it from the start.
One run without a fault named slow fetches, at a mean of 19 ms for an injected 3 ms, while the machine was overloaded.

## Cost

Two builds cannot be told apart within 2% on a shared machine. So the new functions were made `#[inline(never)]`, and their share of a 6 s `perf record -e cpu-clock` was
taken, with every `LocalKey::with` counted as theirs. It leaves out their clock readings: one for each batch of deferred replies, commit and append. One run each:

| Process and load | Share | All clock readings, of any code |
|---|---|---|
| Replica, `payments` through the client library at 25,000 queries/s and 10,000 commits/s | 0.9% | 1.5% |
| Its primary | 1.2% | 1.1% |
| Replica, `redis-benchmark` hits, unpipelined | 0.7% | 1.5% |
| The same, 64 to a pipeline | 0.4% | 10.5%; each `MIN` read checks its freshness |

The effect on the highest query rate was not measured.
