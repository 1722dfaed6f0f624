# The five other workloads, and the loss of a node

Two kinds of 32-vCPU AMD EPYC machines were used. The **Zen 3** ones ran nothing else, with data on disk. On the **Zen 5** one the stated cores were reserved, the rest compiled,
and data was in memory unless a disk is named. Figures are single runs unless several are listed. No run had a violation.

## The first measurement

fa517c0 on Zen 5, with `interface = "client"`.

| Scenario | Cores | Result | Goal |
|---|---|---|---|
| `dependent-misses` | 12 | p50 7.70 and p99 11.96 ms: 290 and 460 us for each step and miss | 100 and 300 us |
| `read-after-commit` | 16, shared disk | p99 6.1 ms | 10 ms |
| `commit-bursts` | 16, shared disk | Commit p99 9.1 ms, no failure | 20 ms |
| `wide-commits` | 16, shared disk | Small commits' p99 40 ms, mostly from one second. It did not recur on an unshared disk | 20 ms |
| `restarts-under-lag` | 16 | 17, 23 and 31% over 10 ms | 1% |
| `node-loss` | 30 | p99.9 at most 9.1 ms in any interval | 25 ms |

I had expected work in the commit path and in the log's subscriptions. Neither limits a goal: the worst two are decided by misses.

## Restarts under lag

The shares of queries over 10 ms from 5 s after each of the three restarts, on 30 Zen 5 cores. [dense-extents.md](dense-extents.md) has the cause and the design.

| Version | Interface, load threads | Lag | Shares, % | Cores withheld |
|---|---|---|---|---|
| Dense extents, with no reload | `client`, 4 | 256 MiB | 1.10, 0.89, 1.19 | 0.08 |
| And reloads | `resp`, 4 | 256 MiB | 1.25, 0.69, 15.8 | 0.06 |
| And marking resident pages | `resp`, 6 | 256 MiB | 4.35, 0.84, 1.66 | 0.51 |
| And one worker for each replica, and the routing fix | `resp`, 5 | 2 GiB | **0.99, 0.13, 0.38** | 0.34 |
| As landed, on a disk that others wrote to | `resp`, 5 | 2 GiB | 18, 27, 29 | 1.17 |

The third version gave 44, 32 and 85% on a Zen 3 machine that lost 5.9 cores to its host, and 6, 21 and 47% through `client` with 7.0 lost.
The scenario keeps about 18 cores busy, mostly with wake-ups, and a query has eight or more. So the goal was met in one run, and is not confirmed.
The 0.99% is mostly three seconds in which the caches first evict.

**Workers.** A third of the machine was idle, yet threads waited for a CPU (`/proc/PID/task/*/schedstat`). Twelve cold replicas without faults, `resp`, two runs of 5 s each:

| Workers of a replica; of the primary | Replicas: cores running; waiting | Their context switches a second | Query p99, ms |
|---|---|---|---|
| 3; 8, as before | 5.6, 5.8; 0.86, 1.00 | 85,000 | 7.2, 8.5 |
| **1; 8** | 4.6, 4.7; 0.40, 0.40 | 54,000 | 6.8, 6.9 |
| 1; 4 | 4.5, 4.5; 0.26, 0.18 | 56,000 | 9.4, 6.4 |

Replicas now divide half of the CPUs. Four workers save the primary 0.7 core, but were not tried with bursts of 100,000 commits/s, so it keeps eight.

## A read after the session's commit

On Zen 3 through `resp`, three traces gave a query p99 of 9.98, 16.7 and 10.2 ms, against 12.9, 12.0 and 11.6 ms on faf9f36. Commit p99 was 103 to 492 ms, against 52 to 356.
Their p99.9 was little higher, which fits a backlog and not a stall. Those runs had two load threads for 45,000 commands/s. In the Zen 5 runs above a command cost a load thread about
37 us, since nearly each one wakes a worker, so two were probably saturated. I had not kept the generator's line of those reports.

`bench` now uses four threads for this rate. One pair with four, on 20 Zen 5 cores, gave 6.2 ms for queries on both versions, and 7.8 against 8.5 ms for commits. Zen 3 was not measured again.

## Dependent misses

The report's `overhead` counts five round trips: three steps and two misses. With the read batch interval removed for near nodes, 30 Zen 5 cores gave **154 us at p50 and 173 us at p99**
through `client`, in 6 s with 0.16 core withheld. `resp` gave 263 and 552 us, with 1.4 withheld.

| A plain C program, not kept | Zen 5, p50 us | Zen 3, on a busy host |
|---|---|---|
| A loopback TCP round trip between two pinned processes that sleep, after a pause of 0.5 ms | 86 to 116 | 115 |
| The same after 0.1 ms | 73 to 94 | 108 |
| The `write` in it | 18 to 27 | 25 |
| A timer's late wake-up | 39 to 50 | 48 |

So of the 154 us, about 80 are the round trip itself, and 10 are a fifth of the generator's lateness. The other 65 are the work on both sides, and waiting behind other requests of a
thread that is 25 to 55% busy. In a profile of twelve replicas, sending was 53% of a load thread and 40% of a page worker, over half of it the wake-up.

| Design | Without | With |
|---|---|---|
| Every worker pinned, 36 threads on 16 cores | Query p50 7.37 ms | 7.65 |
| A scheduler slice of 100 us, on 16 cores | 7.37 ms | 7.51 |
| One pinned replica worker, at a quarter of the queries on 4 cores | 268, 202 us at p50 | 516, 244 |
| That worker polling instead of sleeping | 516, 244 us | 232, 144 |
| The replica's and the page nodes' workers polling, at full rate, with 2 to 4 cores withheld | 437, 514 us | 377, 342 |

Polling (`experiments/prototypes/polling-workers.diff`) is the only gain. It took 11.6 cores instead of 4.5, and no run reached 100 us, so it was not kept. The p50 goal is missed.

## The loss of a node

The scenario used to run 50,000 queries/s through `resp`, and killed only one of the followers, which the replica did not read from. It now has every fault at 120,000 through `client`. No change was needed.

| 30 Zen 5 cores | Query p99.9 of the run | Of the worst interval | Slowest query | Cores withheld |
|---|---|---|---|---|
| fa517c0 | 8.0 ms | 9.1 ms, a follower paused | 48 ms | 0.16 |
| With the changes above, another seed | 9.5 ms | 18.5 ms, the page node resumed | 31 ms | 0.27 |

## Fleets on one machine

Workloads with 4 to 12 replicas on one machine had put 1 to 10% of their queries over 10 ms. I wrote two traces in which no query has two dependent misses, so that each late one is the system's.
I suspected replay, which [turned out to be cheap](replay-and-freshness.md), and the batching of relays. These runs measured 6 s on a quiet 32-vCPU AMD EPYC machine, with the code of 7d263437 and a new seed each.

| Scenario | Interface | Query p99, ms | Over 10 ms, % | Load threads; their cores | Their lateness p99, ms | All cores used |
|---|---|---|---|---|---|---|
| `fleet-read-after-commit`, 12 replicas | `client` | 8.0, 6.3 | 0.4, 0.005 | 4; 3.7 | 0.8, 0.4 | 16 |
| | `resp` | 73, 127 | 10, 13 | 5; 4.4 | 14, 28 | 18 |
| The same, with no signal of demand | `resp` | 64 | 4 | 5; 4.2 | 28 | 17 |
| `fleet-dashboards`, 6 replicas | `client` | 8.9, 10.6 | 0.4, 1.7 | 4; 3.9 | 0.4, 0.8 | 20 |
| | `resp` | 19, 23, 26 | 15, 19, 21 | 10; 6.7 | 2.7 to 3.7 | 24 |

The worse `client` run of `fleet-dashboards` lost 1.5 cores to its host. Through `resp` there are two causes:

- **The load generator.** A command to one of twelve replicas nearly always wakes it, and costs a load thread 40 us. The default allowed for that only in the first four threads. It now allows one such thread for each replica,
  which gives this trace 8. That was run only on a busy machine: p99 was 6.4 ms once, and 39 and 128 ms in two runs in which other programs took the cores. So the fix is not confirmed.
- **The machine.** `fleet-dashboards` makes 230,000 round trips a second. Through `resp` each is a write and a wake-up at both ends, and the run takes 24 of 32 virtual CPUs. Nothing was changed for that, and the scenario uses `client`.

Three of the four `client` runs had one to three seconds with 500 to 1,700 late queries, beside a higher commit p99. I did not find their cause. A run on another machine had none.

The three single workloads were run only on a busy 32-core Intel machine, for 5.5 s with default threads and three seeds, at 380b2ecb:

| Scenario | Figure | `resp` | `client` |
|---|---|---|---|
| `dependent-misses` | Each step's cost at p50, us | 420, 242, 104 | 127, 99, 85 |
| | At p99 | 968, 1,087, 118 | 198, 131, 91 |
| `read-after-commit` | Query p99, ms | 7.3, 7.2 (not valid), 8.3 | 5.5, 5.5, 10.0 |
| `commit-bursts` | Commit p99, ms, with no failure | 7.0, 11.9, 10.2 | 6.2, 8.4, 6.1 |
