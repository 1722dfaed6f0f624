# The measurements of release 0.5.0

[Performance](../../docs/performance.md) has the commands. Each batch ran on a fresh, otherwise idle 32-vCPU AMD Zen 3 machine, and alternated with
aeea25cb (0.4.0). Memory was written once during the build, because a fresh machine's first run fails many queries whatever the settings.
No run had a violation. "Stolen" is the cores that the host withheld. Lists are in the order of the runs.

## The main job: 3a832f9f, at full length

The release's later changes to the nodes (7856e37b and 11ac463d) concern polling for peers and a failure to start a thread. Every run was valid, with no failed query.

| Run | Query p99, ms | p99.9 | Commit p99 | Replica, us a query | Stolen |
|---|---|---|---|---|---|
| `client`, 250,000 | 8.75, 7.26, 9.38 | 14.4, 8.9, 35.6 | 8.3, 8.1, 7.9 | 15.5, 15.4, 15.4 | 0, 0, 0 |
| 0.4.0, 150,000 | 8.45, 8.26, 9.20 | 11.5, 11.5, 18.4 | 7.9, 7.8, 8.3 | 22.3, 22.4, 22.7 | 0, 0, 0 |
| Lag, 225,000 | 7.09, 11.41, 35.33 | 8.2, 19.4, 57.1 | 9.1, 18.6, 11.1 | 17.1, 17.1, 17.1 | 0, 0.3, 0.2 |
| 0.4.0, 135,000 | 8.29, 8.34, 11.55 | 10.4, 10.5, 19.6 | 8.8, 9.0, 9.1 | 25.4, 25.2, 25.9 | 0, 0, 0.1 |
| `resp`, 50,000 | 6.82, 8.15, 8.10 | 7.8, 10.2, 10.2 | 7.7, 10.2, 9.6 | 77.3, 77.7, 78.2 | 0, 0.8, 0.4 |
| 0.4.0, 50,000 | 8.56, 7.77, 8.88 | 10.4, 9.3, 10.9 | 8.7, 7.7, 8.1 | 75.2, 76.2, 75.7 | 0, 0, 0 |
| Shared memory, 450,000 | 5.88, 6.30, 70.08 | 6.6, 7.4, 76.9 | 7.8, 8.3, 13.2 | 8.0, 8.5, 8.5 | 0, 0, 1.1 |

## A void batch: 691fec0b

Three `mass-restart` runs of each release exited with status 0, but the script that summarized them read a key that the report lacks, so their figures are lost.
The batch also had a discarded run of 6 s (p99 25.6 ms, 0.3 stolen), and the README's plain `porthold bench` (valid, p99 6.22 ms, 0.01 stolen).

## The fleet, TLS and `LATEST`: 691fec0b

A discarded `mass-restart` of 6 s came first (p99 26.7 ms, 1.2 stolen). These runs were valid, with no failed query.

| Run | Query p99, ms | Fetches a query | Replica, us a query | Stolen |
|---|---|---|---|---|
| `fleet-cache` | 5.13, 4.96, 3.18 | 0.0079 in each | 44.8, 44.2, 44.1 | 0.1, 0, 0 |
| 0.4.0, without affinity, `warmup=50s`, `duration=5s` | 11.34, 10.77, 40.48 | 0.469, 0.469, 0.468 | 60.3, 62.3, 60.0 | 0.2, 0.1, 0 |
| TLS, 200,000, shortened | 7.56, 7.39, 7.66 | 0.89 | 19.0 in each | 0, 0, 0 |
| `LATEST`, 175,000, shortened | 8.89, 7.87, 7.84 | 0.90 | 22.5, 22.5, 22.4 | 0.1, 0, 0 |

"Shortened" is `--set workload.phase.0.until=5s --set workload.phase.1.until=2s --set warmup=11s --set duration=8s`.

No `mass-restart` was valid, because of its commit p99. No commit failed. The README plots the second run of 0.5.0, which is the median by failed queries.

| Run | Failed before the restart | In each second after it | p99 from 5 s on, ms | Fetches a distinct page | Commit p99, ms | Stolen |
|---|---|---|---|---|---|---|
| 0.4.0 | 268 | 9,478; 613; 78; 72 | 22.6 | | 340 | 1.8 |
| 0.5.0 | 130 | 9,727; 5,081; 2,962; 322 | 47.7 | 1.329 | 325 | 0.8 |
| 0.4.0 | 282 | 8,751; 1,017; 115; 216; 21 | 15.7 | | 319 | 0.1 |
| 0.5.0 | 181 | 9,650; 2,556; 43 | 25.2 | 1.299 | 247 | 0.1 |
| 0.4.0 | 189 | 7,397; 525; 45; 42 | 14.2 | | 265 | 0 |
| 0.5.0 | 62 | 8,959; 2,621; 153; 13 | 24.9 | 1.302 | 256 | 0 |

## Peers alone, and dependent steps

One run each of 81863efe with `experiments/fleet_profile.py`, in this order. No query failed. The first run was void, so the CPU time that peers add, whose limit is 25%, is not settled:
69 us is 44% over that run's, and 12 to 15% over 0.4.0's above.

| Scenario | Valid | Query p50, p99, ms | Fetches, peer reads a query | Replicas' CPU, us a query | Stolen |
|---|---|---|---|---|---|
| `fleet-cache`, peers off, 10 s after 40 s | No | 5.6, 19.8 | 0.471, 0 | 48 | 6.5 |
| `fleet-cache`, peers alone, 10 s after 110 s | Yes | 2.2, 7.9 | 0.013, 0.58 | 69 | 0.8 |
| `scattered-steps`, random replicas | Yes | 5.6, 14.1 | 0.013, 7.09 | 968 | 0.4 |
| The same with `keyless=true` | Yes | 2.8, 6.9 | 0.013, 0.12 | 287 | 0.2 |
| Random replicas, peers off | Yes | 31.8, 59.7 | 7.07, 0 | 487 | 0.2 |

## Hits and misses in process

Commit b36eba11 alternated three times with 0.4.0, with no stolen time. [The manual](../../docs/performance.md#one-thread-in-process) has the commands and the runs.
A single uniform hit took 39 to 45% longer in every pair. That contradicts an earlier comparison of both caches in one process on a busy Zen 4 machine, which found no gap,
so the gap is not closed, and its cause is not known. With several threads, a miss took 3,003, 2,652 and 3,325 ns against 3,606, 2,814 and 3,662, and 1.4 allocations against 0.6.

## Not measured on this code

Shared memory under lag, lag by the payments themselves, `fleet-cache` under lag, the fleet's other traces, the SSD tier, `node-loss`,
the comparisons with Valkey and quick_cache, hits from C, and the cost of metrics. The manual's SQL figures are one run of 1ce8cd97 before its rebase,
with at most 0.12 core stolen. Its figures of earlier code come from the other entries of this journal, and from the manual at 3a832f9f.
