# Forty replicas on separate machines

The aim was 30,000 commits/s, and 10,000 queries/s on each of 40 replicas, with p99 at or under 10 ms.
**It was missed, and no run here is valid.** The machines' network could not carry it. No run had a wrong
read, a lost or duplicate commit, or a session regression. Each figure is from one run.

## Hardware and commands

Virtual machines on shared hosts (AMD EPYC, 4 GiB a core; processors differ by up to a factor of 2, and steal time was
9% when sampled). Traffic passes through user-space tunnels that use each machine's own cores. An idle round trip is about
2 ms, so a query's four steps take 8 ms before any fetch. One plain TCP stream carried 62 to 211 MB/s, and one machine
received 335 to 340 MB/s in all.

| Role | Machines |
|---|---|
| Primary, log | 1 and 3, with 8 cores |
| Page | 4 with 8 cores (2 shards), and later 12 more with 4 cores (8 shards) |
| Replicas | 5 to 40, with 4 cores and a 4 GiB cache |
| Load | One for each replica, or for each two at 40, with 4 cores |

```sh
porthold init --primary-host P --log-hosts ... --page-hosts ... --replica-hosts ... --listen 0.0.0.0 --no-tls \
  --replicas 40 --shards 8 --fill-seed 1 --cache-size 4GiB --fetch-delay 1ms..5ms
porthold credentials
porthold node --cluster cluster.toml NAME --data-dir DIR --allow-faults --create
porthold bench payments.toml --cluster cluster.toml --share I/20 --coordinator LOAD0:7000 \
  --set commits_per_second=10000 --set queries_per_second=3000 --set connections=512
```

`payments.toml` is the `payments` generator on 390 million pages, with 10 s measured after 5 to 15 s of warm-up.
The caches were therefore not warm: 1.1 to 1.8 fetches a query. The commits were `c1c7fe0` (first row), `c9f5870`
(up to 20 replicas) and `5cdd811` (40). At 40 replicas each log node's link was capped at 10 Gbit/s.

## Results

Rates are per second, and query rates are for each replica. A failure counts as 1,000 ms or more.

| Replicas | Shards | Connections | Commits offered | done | p99 ms | Queries offered | verified | p50 ms | p99 ms |
|---|---|---|---|---|---|---|---|---|---|
| 5 | 2 | 512 | 30,000 | 11,627 | 1,000 | 10,000 | 9,910 | 38 | 977 |
| 5 | 2 | 512 | 30,000 | 10,755 | 1,000 | 10,000 | 9,978 | 36 | 794 |
| 5 | 2 | 512 | 5,000 | 4,994 | 28 | 4,000 | 3,999 | 11 | 36 |
| 5 | 8 | 512 | 30,000 | 24,566 | 1,000 | 10,000 | 9,244 | 364 | 1,223 |
| 5 | 8 | 512 | 30,000 | 17,156 | 1,000 | 1,000 | 1,000 | 14 | 43 |
| 5 | 8 | 512 | 30,000 | 15,599 | 1,000 | 1,000 | 1,000 | 14 | 36 |
| 5 | 8 | 512 | 20,000 | 20,026 | 141 | 5,000 | 5,004 | 21 | 104 |
| 5 | 8 | 32 | 20,000 | 19,938 | 398 | 10,000 | 10,043 | 71 | 424 |
| 10 | 8 | 512 | 10,000 | 10,004 | 102 | 3,000 | 2,990 | 17 | 59 |
| 10 | 8 | 32 | 10,000 | 9,990 | 126 | 10,000 | 9,995 | 53 | 311 |
| 20 | 8 | 512 | 10,000 | 9,966 | 141 | 3,000 | 2,996 | 16 | 173 |
| 20 | 8 | 32 | 10,000 | 9,966 | 67 | 10,000 | 9,995 | 70 | 697 |
| 40 | 8 | 512 | 10,000 | 10,027 | 98 | 3,000 | 3,001 | 22 | 88 |
| 40 | 8 | 32 | 10,000 | 9,428 | 1,000 | 10,000 | 6,342 | 909 | 1,383 |

From 10 replicas on, **the commit rate was lowered to 10,000/s** because of the first bottleneck below.

## Bottlenecks

| Size | Bottleneck | Evidence |
|---|---|---|
| Any | The tunnel into the primary | A commit needs about 1.5 fetches of 8 KiB, so 30,000/s need 370 MB/s. The primary received 150 to 323 MB/s, with 2.3 to 3.8 of 8 cores. Its sockets' receive queues were all empty, while the page nodes had 0.3 to 1.1 MB queued and a TCP round trip of 24 to 65 ms |
| 5, 10 | The replica's machine | At 10,000 queries/s with 512 connections, up to 3.6 of 4 cores were busy, of which the replica used 1.0 to 1.7. The rest is the tunnel and steal time. With 32 connections, commands share packets, and the rate held |
| 20 | The same, and the busiest page nodes | The sampled ones sent 100 to 180 MB/s. p99 doubled from 10 replicas |
| 40 | The page nodes' tunnels | 400,000 queries/s need 4 GB/s. The sampled nodes sent 266 to 296 MB/s with about 1.1 cores of their own work. The load generator was saturated too. More page nodes were not tried |

The log was never the limit. With 57 subscribers, a log node used 0.6 core and sent 74 MB/s.

The first guess was that the primary had a lock or a single busy thread, since it received only half of what plain TCP
did. Four times the shards doubled its rate, and the socket queues showed that the bytes were waiting in the network.

Two properties of the design show here, and would on a real network too. A miss moves 8 KiB for a read of 120 bytes, and
every page node receives the whole log, not only its shard's part.

## Lag and mass restart

Commit `f317c8c`, 40 replicas, 8 shards, 512 connections, log links capped at 10 Gbit/s. **The rates were lowered** to 10,000
commits/s and 2,000 queries/s on each replica. The scenario had `lag` with `bytes = "2GiB"` at 15 s, whose filler took 83 s.
At 31 s every replica got `SIGKILL`, and about 1.6 s later all were started with `--cold` within 0.3 s of each other.
6,230,172 queries and 6,882,361 commits were checked, with no violation. No commit failed after the warm-up.

| Second | State | Failed queries, of 80,000 a second | p50 ms | p99 ms | Commit p99 ms |
|---|---|---|---|---|---|
| 5 to 15 | Caught up | 0 | 18 | 161 | 94 |
| 15 to 30, six samples | 2 GiB behind | 0 | 16 to 17 | 77 to 197 | 71 to 116 |
| 31, 32 | Down, then starting | 59,081 and 59,700 | 1,004 and 1,081 | 1,450 and 1,696 | 81 and 226 |
| 33, 34, 35, 36 | Cold | 27,888, 14,549, 5,069 and 166 | 750 to 39 | 1,327 to 778 | 301 to 442 |
| 37 | | 0 | 39 | 432 | 185 |
| 50 | | 0 | 22 | 112 | 147 |
| 65, 70 | | 70 and 432 | 17 | 317 and 561 | 184 and 160 |
| 75 | | 0 | 15 | 69 | 120 |

The lag did not change the median. Queries stopped failing about 4 s after the start. About 3,000 more failed later in the
run, for a reason that was not found.

The link cap never bound: each log node sent 80 to 102 MB/s. **The bottleneck after the restart was the per-page log reads.** A replica
asks the log on every miss until it has the page sets, so the log served up to 261,000 reads a second, with 3.0 to 3.8 cores on each node.
The page sets load at about 0.9 MB/s for each replica, and 43 s later the log still served 69,000 reads a second. A faster pace is
the next thing to try.

The first attempt failed in the benchmark itself. Only the coordinator advanced its `SINCE` past the 6 million filler commits, so
the other 19 load machines got `UNKNOWN` for every later commit, and 463 commits/s succeeded. The coordinator now sends its LSN
with each restart of the clock. No automatic test covers this, because it takes more than 4 million commits.
