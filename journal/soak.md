# An hour's soak

The question was whether memory and disk level off under steady load, and whether a replica stays within
1.02 x `cache_size` + `log_memory` + 128 MiB. **The replica stayed within its bound, and everything levels off except the
page nodes of a database that is still growing.** These runs are scaled down, and say nothing about speed.

## Setup

Commit `f14341f`. Two runs, each with the whole cluster and its load on one virtual machine with 8 cores (AMD EPYC, shared
host, 0.2 to 0.3 core of steal time). One replica, one shard with two copies, a 1 GiB cache, 512 connections, 1 to 5 ms
injected into each fetch, and the default retention periods.

```sh
porthold bench soak.toml --dir soak --set page_count=PAGES --set commits_per_second=RATE --set queries_per_second=RATE
```

`soak.toml` is the `payments` generator with `warmup = "30s"` and `duration = "60m"`. Every 30 s a script read each
process's `/proc/PID/status` and ran `du` on its directory.

| Run | Pages | Commits/s and queries/s | Why |
|---|---|---|---|
| Growing | 390 million | 5,000 each | Most payments write a page for the first time |
| Bounded | 2 million | 10,000 each | Every account and ledger page is overwritten, so any growth is a leak |

In a trial at 20,000 of each, commits were refused: eight cores do not hold that.

## Results

The highest sample of each 10 minutes, in MiB, over the nodes of a role.

| Run | Measure | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|---|
| Bounded | Replica, resident | 1,204 | 1,210 | 1,210 | 1,208 | 1,209 | 1,216 |
| | Primary, resident | 1,413 | 1,435 | 1,452 | 1,451 | 1,455 | 1,459 |
| | Log node, resident | 298 | 286 | 295 | 311 | 295 | 319 |
| | Log node, disk | 732 | 732 | 732 | 732 | 732 | 732 |
| | Page node, resident | 99 | 106 | 114 | 106 | 117 | 106 |
| | Page node, disk | 918 | 988 | 1,040 | 1,020 | 1,085 | 1,051 |
| Growing | Replica, resident | 1,216 | 1,219 | 1,213 | 1,210 | 1,208 | 1,212 |
| | Primary, resident | 1,384 | 1,408 | 1,410 | 1,409 | 1,406 | 1,409 |
| | Log node, resident | 238 | 186 | 247 | 186 | 241 | 177 |
| | Log node, disk | 461 | 540 | 540 | 540 | 540 | 540 |
| | Page node, resident | 78 | 99 | 132 | 149 | 169 | 161 |
| | Page node, disk | 774 | 1,444 | 2,266 | 3,058 | 4,159 | 3,303 |

- The replica's peak by the kernel's count was 1,219 MiB, against a bound of 1,428.
- The primary also holds 4 million commit ids, and peaked at 1,519 MiB. In the bounded run it still rose by 7 MiB in the last
  half hour. An hour cannot tell that from a slow leak.
- In the growing run a page node's disk and indexes follow the data, with a peak during each large merge. Its peak resident size was 306 MiB.
- No node's open files grew by more than 5.

| Run | Queries checked | Commits checked | Failed | Violations | Query p50, p99 | Commit p50, p99 |
|---|---|---|---|---|---|---|
| Bounded | 36,307,600 | 36,297,769 | 0 | 0 | 2.3, 31 ms | 5.6, 31 ms |
| Growing | 18,154,905 | 18,147,014 | 0 | 0 | 2.4, 28 ms | 8.1, 23 ms |

Neither run is `valid`, because commit p99 is over 20 ms on a machine where eight processes share eight cores. Latency showed no trend:
the median second's query p99 was 11 to 18 ms in every 10 minutes.
