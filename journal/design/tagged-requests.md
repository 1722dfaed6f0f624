# Tagged requests, and what limited the first 150,000 queries a second

With one request in each packet, a query cost the replica 73 to 94 us, two thirds of it in the kernel. Sessions have to share
packets, and in-order replies would make every hit wait for the misses before it.

## The framing

| Option | Result |
|---|---|
| A binary protocol | Not built. Parsing and encoding RESP were about 6% of the replica at 131,000 queries/s, so it could save about 1 us of 26, for a second parser of every command |
| A mode that a connection switches to | Rejected: state that a reconnecting client must restore |
| A prefix, `TAG n`, and a two-element reply | Chosen. Any Redis client can send it, and the commands have one parser |

An untagged pipeline stops at 1,024 running commands. For tagged ones that would let misses on one stalled shard block every
session's hits, so only memory bounds them, and a command past that bound is refused instead of held.

## Method

`payments` with `interface = "client"` at 150,000 queries/s and 6 load threads, cut to a warm-up of 10 or 11 s, on a 32-vCPU
AMD Zen 3 virtual machine that ran nothing else. Each cell is three runs, which alternate with the other rows of their table. They
measure only 2 s (first table) or 5 s, so they rank designs and are not the headline. The variants are in `experiments/serving-path`.

## A worker tick lost (af280f4)

A worker that would go idle slept until 200 us after it woke, so that events batch and no sender pays for a wake-up.

| | Query p99, ms | Replica, us a query |
|---|---|---|
| No tick | 123, 55, 64 | 23.9 to 24.3 |
| 200 us | 160, 162, 179 | 23.0 to 23.1 |
| `resp` at 50,000/s, no tick | 21, 22, 25 | 78 |
| `resp`, 200 us | 21, 23, 19 | 77 to 78 |

The replica had 0.4 core to spare, so CPU time was not the limit. 512 sessions at 150,000/s allow a mean latency of 3.4 ms,
fetches take about 1 ms of that, and anything that adds to each of the four steps makes queries wait for a session.

## Larger batches lost for the same reason (3aa2273, with the batching of 58ae2dc)

| The client holds a batch for | Query p99, ms | Replica, us a query |
|---|---|---|
| 350 us | 95, 134, 74 | 21.7 to 22.4 |
| 200 us | 51, 39, 77 | 22.4 to 22.5 |
| 200 us, on 4 load threads | 169, 97, 71 | 20.7 to 21.6 |
| 100 us | 21, 73, 25 | 22.9 to 23.6 |
| 100 us, and about 4 batches in a row on one connection | 16, 15, 41 | 22.3 to 22.9 |

## Uneven workers were the limit (658963f)

The first worker also runs replay. The port balances workers by moving idle connections, and a multiplexed one is never idle,
so round robin gave that worker a full quarter of the queries. I inferred this from the gain below, and did not measure each worker.

| Choice of connection, holding for 100 us | Query p99, ms | Replica, us a query |
|---|---|---|
| Round robin | 12.9, 37.8, 20.2 | 23.5 to 23.9 |
| About 4 batches in a row | 26.9, 15.9, and one run with 2.3 cores stolen | 23.0 to 23.4 |
| **Stay while it answers sooner than the average** | **7.9, 7.5, 7.8** | 23.3 to 23.6 |
| The lowest moving average of the delay | 7.6, 7.5, 16.1 | 22.2 to 23.6 |
| The same, holding for 50 us | 17.1, 42.1, 16.5 | 23.9 to 24.1 |

## Threads that are not pinned (af280f4)

Without `replica_cores`, I asked the scheduler for 100 us slices for every worker (`sched_setattr`), so that a worker preempts a merge.

| Query p99, ms | Default | 100 us slices |
|---|---|---|
| `client`, 120,000/s | 8.7, 9.1, 7.8 | 8.0, 7.9, 7.7 |
| `resp`, 40,000/s | 14.6, 7.9, 8.7 | 12.4, 7.8, 7.6 |

It won all six pairs, but in five of them the default's run had more stolen time. It is not adopted until longer runs separate the two.

## Not measured alone

Starting a read's fetches in the lookup that missed (c94499b), and the short paths of the parser (7e08906).

## Full-size runs (6cd04ea)

`porthold bench payments` and `payments-lag`, unshortened, alternating with faf9f36. Query p99 in ms, in the order run:

| | faf9f36 | 6cd04ea |
|---|---|---|
| `resp`, 40,000/s | 7.81, 8.01, 7.20 | 7.36, 7.13, 7.57 |
| `client`, 150,000/s | | 7.57, 7.60, 7.45 |
| `client`, 150,000/s, 2 GiB behind | | 8.60, 16.18, 8.15 |

An earlier commit, db9227c, lost all three `resp` pairs: 8.26, 8.36 and 7.36 against 7.63, 7.70 and 7.15. I did not isolate the cause.

c8dcffc then gave 11.68 (1.7 cores stolen), 7.08 and 6.88 ms through `resp`. With `position = "latest"`, 120,000 queries/s did not hold, although
the replica used only 2.8 cores. I suspect that the round trip to the log takes the mean latency past the 4.3 ms that 512 sessions allow.
