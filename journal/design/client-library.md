# The client library, and `bench` through it

A query on 512 plain connections cost a replica 83 us, of which 58 were packets and wake-ups. So sessions must share both, and the
client decides how well they do.

All figures are from a 32-vCPU AMD EPYC (Zen 5) virtual machine with a load average of 40 to 120, on 4 to 24 of its cores, built
without LTO, with data on tmpfs. CPU times and failure counts are meaningful there, and tail latencies are not.

## Structure

| Choice | Instead of | Why |
|---|---|---|
| A call encodes into its node's batch under one lock, and one task for each node writes it | A channel of request objects | No allocation for a request. With one instance for each thread, the lock is never contended |
| Retries run in the caller's future | A table of retries in the task | Dropping the future ends them, and the request needs no stored copy |
| A sweep every 20 ms enforces deadlines | A timer for each request | The node enforces `TIMEOUT` itself, so the client's deadline is only a backstop |
| A node's connections fail together | Recording each request's connection | They nearly always do, and a needless resend is safe |
| A reply is copied to one allocation | Slices of a shared receive buffer | One retained slice would pin the whole buffer |
| Only `PING` gives `EndpointSet` latency and silence | Every reply | A read takes 0.1 or 5 ms by its misses, and may wait for an LSN on a healthy node |
| `Commit` remembers that an attempt may have committed | A flag inside one call | A caller that retries after `Unknown` or a cancellation must not then see a plain failure |
| One task looks for the primary, by `CLUSTER.NODES` | Each commit probing nodes | 30,000 commits wait during a failover of one second |

These were chosen by reasoning: the alternatives were not built. Two defects came up. Ports without a cluster file listed no nodes, so after
`READONLY primary=none` nothing named the new primary; such a port now lists itself. And a client that never committed kept its first
primary for ever, and so sent queries to the promoted replica.

## The library's own cost

`cargo run --release -p porthold-client --example closed_loop CLUSTER_FILE`: cached reads of 120 bytes on one thread, with the whole
cluster on the same 4 cores. Ranges of three runs:

| Sessions | Reads/s | Requests a write | User us a read | Kernel us a read |
|---|---|---|---|---|
| 1 | 13,000 to 20,000 | 1 | 5.0 to 5.8 | 21 to 42 |
| 16 | 135,000 to 168,000 | 16 | 1.2 to 1.5 | 2.0 to 2.8 |
| 128 | 382,000 to 510,000 | 128 | 0.9 to 1.1 | 0.2 to 0.5 |
| 512 | 879,000 to 976,000 | 260 | 0.9 | 0.1 |

So one write with its wake-ups costs as much as 20 to 40 requests, and the number of writes is what matters.

## When to hold a batch

The first rule held a batch for up to 100 us while 16 requests were unanswered. That was a wrong guess. With 125,000 queries/s of which
88% were all hits, delays of 100, 200 and 300 us gave 13.2, 14.5 and 14.3 requests a write (one run each). Hits are answered so soon that
fewer than 16 are outstanding, even at 125,000 requests/s from one thread.

The rule is now by rate: a link that sent 1,000 requests in its last tick holds a batch until it has 32, or 200 us have passed since the last write.
As in Nagle's algorithm, it holds none while no reply is owed, so a closed loop is not throttled.

`payments` with `interface = "client"`, 100,000 queries/s beside 30,000 commits/s, a 2 GiB cache, 4 load threads, 2,048 sessions, 3 s of
warm-up and 4 s measured. Three alternating runs. Requests a write include the commits, which are rarely batched:

| Hold | Load thread's least sleep | Requests a write | Replica us a query | Client us a query | p50 ms | p99 ms |
|---|---|---|---|---|---|---|
| None | 50 us | 4.7 to 4.8 | 31.0 to 31.9 | 35.7 to 36.5 | 1.24 to 1.35 | 11.9 to 18.3 |
| 200 us | 50 us | 7.8 to 8.1 | 27.8 to 29.2 | 32.6 to 33.2 | 1.87 to 2.06 | 13.1 to 19.1 |
| 200 us | 150 us | 8.8 to 9.3 | 26.9 to 28.6 | 27.9 to 29.0 | 1.66 to 1.97 | 12.0 to 13.5 |

The hold saves both sides 9%, and costs 0.7 ms at p50 over four steps. These runs cannot say what it does to p99, so `bench` has
`max_batch_delay` to decide that on an idle machine. One connection for each thread instead of one for each worker made no clear
difference in CPU time (one run), and would leave workers idle for a client with fewer threads.

## An overload that sustained itself

Queries first waited for a session in order, until their deadline. Once 512 sessions were too few, each session went to a query with no time
left: of 150,000 queries/s, 2,595 succeeded, with the replica at 0.1 core. A wait for a session, or for the library's window, now fails after
half of the time limit. With the same load on only 64 sessions, 64,714 queries/s succeed. They take 500 ms each until the overload ends.
Serving the newest first would shorten that, but could fail the oldest queries after a short stall. It was not built.

## The load thread

With a task and a timer for each query, a saturated thread's profile was mostly cache misses on waiting queries. They are now keys in a queue,
and tasks are reused. Below saturation that gained nothing (27.8 and 27.9 us a query, one run each), since half of the time is in system calls.
The longer sleep in the table above gained 15%, and applies only above 60,000 commands/s a thread.

At low rates little is batched: `dependent-misses` kept its one thread 79% busy with 50,000 commands/s. So the first three threads are sized as for `resp`.

One run of 63 s at 200,000 queries/s (180,000 of them `hot`) beside 30,000 commits/s, on 8 load threads with 4,096 sessions:

| Load threads | Requests a write to the replica | Peak memory of `bench` | History | Check of 12.6 million queries |
|---|---|---|---|---|
| 4.3 cores, 21.6 us a query | 26.1 | 375 MB | 1.7 GiB | 6.2 s |

So the checker needed no change for that. It does not stream: by these figures, an hour at 75,000 queries/s would write about 40 GB of history.

The checker is as strict as with `resp`. `read_traced` tells `bench` each attempt's node before it is sent, so the lower bounds are those of the
attempt that was answered. The library carries its own copy of each token. A commit for which it reports a plain failure is left out of the
model, so a false report shows as wrong reads. `bench chaos --set interface=client` broke no promise with seeds 11, 12 and 13 (50 s at
8,000 commits/s, the last with `position=latest`) and 14 (30 s at 30,000).

With seed 14, 5,145 queries failed through the library and 1,295 with `resp`, in one run each. The likely cause is that queries wait for the
sessions of a stalled home replica, where `resp` pipelines without a limit. That was not confirmed.

## Separate connections for `resp`

A read pipelined behind a commit waits for it, so queries on a promoted replica failed with its commits. `bench` now gives each their own
connections. That makes `chaos` easier for queries, so `chaos-relays` keeps `shared_connections`.

## The five other workloads

One run each of the scenarios in `examples/scenarios`, with `interface = "client"` and the whole cluster on 8 cores of the loaded machine.
They show that the scenarios run and that no answer was wrong, and are no measure of the goals.

| Scenario | Query p50, p99 (ms) | Commit p99 (ms) | Failures |
|---|---|---|---|
| `dependent-misses` | 8.4, 13.5 | 11.0 | None |
| `read-after-commit` | 1.3, 9.2 | 13.0 | None |
| `commit-bursts` | 0.6, 8.2 | 16.3 | None |
| `wide-commits` | 0.7, 6.4 | 11.3, and 11.2 for the small ones | None |
| `restarts-under-lag` (20 processes) | p99 31, 49 and 216 from 5 s after each restart | 1,053 | 1,911 queries, 28,436 commits |

## Polling the sockets (3b2515d)

At 150,000 queries/s, waking the client's threads took 12% of the replica's time, and 40% of its sends carried only the replies of misses. A busy link holds its next
steps until a timer anyway, so it now reads on that timer too, and `SO_RCVLOWAT` keeps a reply from waking it. The method is that of
[port-batches.md](port-batches.md), with 2,048 sessions and medians of four seconds.

| Replica us a query; p50 in ms | Zen 5, 170,000/s | Zen 3, 150,000/s |
|---|---|---|
| Woken by each reply | 19.0; 1.29 | 23.3; 1.97 |
| **Polling every 100 us** | 16.5; 1.32 | 22.7; 2.04 |
| Every 50 us | 17.6; 0.99 | 23.2; 1.85 |
| Every 150 us | 15.7; 1.57 | |
| Woken, and holding for 22 requests or 300 us | 17.6; 1.19 | |

On Zen 3, polling costs the load generator 4% more CPU, and 19% at 50 us. A remote replica gains nothing from it.
Fewer packets were the wrong guess. On Zen 5, holding the replies of misses and the fetches for 500 us cut the replica's packets by 20%, and took its 17.2 us to 17.4.

Full-size runs at 150,000/s on Zen 3 then had a p99 of 8.04, 7.78 and 8.11 ms, at 22.2, 21.7 and 22.0 us. With the page service 2 GiB behind (834a0f7), on a slower host,
p99 was **392, 21.7 and 503 ms** at 23.0 to 23.4 us, and the last run failed 28,688 queries. In the first and the last, a backlog from the warm-up took 6 and 15 s to drain: with every session in use, throughput
is only a few percent above 150,000/s. 6cd04ea had 8.2 to 16.2 ms on another host. The two did not alternate, so **a regression is not excluded**, and polling is one suspect.

Single runs of eac9a7e on a third host: 135,000/s under that lag had a p99 of 8.68 ms, but a commit p99 of 33 ms that I did not explain.
`payments-natural-lag` had 8.01 ms at 120,000/s and 27.5 us a query, and 7.57 ms at 40,000/s through `resp`.
