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

## At 30,000 commits a second

These runs used the `soak` scenario and the [streaming checker](streaming-checker.md), on reserved cores of a 32-vCPU AMD EPYC virtual machine. Builds kept its
other cores busy, and all nodes shared one virtual disk.

### Growth

Five minutes on 8 cores, with a 1 GiB cache, 12,000 queries/s and `commit_batch_interval = "1ms"`. The highest sample of each 50 s, in MiB, of the largest node.

| Measure | 50 | 100 | 150 | 200 | 250 | 300 |
|---|---|---|---|---|---|---|
| Replica, resident | 1,264 | 1,266 | 1,264 | 1,266 | 1,266 | 1,267 |
| Primary, resident | 1,433 | 1,495 | 1,497 | 1,496 | 1,491 | 1,498 |
| Log follower, resident | 560 | 723 | 739 | 747 | 724 | 725 |
| Log node, disk | 1,053 | 1,615 | 1,665 | 1,665 | 1,669 | 1,665 |
| Page node, resident | 90 | 118 | 110 | 134 | 123 | 153 |
| Page node, disk | 621 | 935 | 1,149 | 1,194 | 1,212 | 1,942 |

- **A page node's growth is its indexes, not a leak.** They were 24 MiB for 1,084 MiB of runs, and a merge holds its output's index beside its inputs'. After the
  last merge that node was back at 99 MiB. So the 78 to 164 MiB seen in 12 minutes on faf9f36 is within the rule of 4% of the disk.
- **The log's memory rule was wrong.** The docs said 350 MB. The index alone was 300 to 310 MiB, and a follower levelled off 430 MiB above that, the leader 300. The tail and
  the shard cache are charged 96 MiB. The rest was not broken down. The rule now has the measured figure.

### Stalls

That run's worst seconds had a p99 of 100 to 290 ms. Most were those in which several page nodes folded their whole shard, at up to 1.7 cores and 420 MB/s.
The horizon triggers those merges, so different flush intervals do not separate them. The guess was that merges need pacing.

**Pacing did not help.** `experiments/prototypes/paced-merges.diff` limits a merge to 16 MiB/s plus six times the ingest. Alternating runs, p99 in ms:

| Run | Measure | Unpaced | Paced |
|---|---|---|---|
| 8 cores, one shard, 52 s, `retention = "5s"` | Commits | 20.5, 16.0, 21.0 | 20.8, 23.5, 15.7 |
| | Queries | 14.2, 11.8, 14.0 | 14.6, 15.2, 11.9 |
| 4 cores, 6,000 commits/s, folding 768 MiB of filler | Commits | 23.2, 17.7 | 27.2, 28.4 |
| | Queries | 16.1, 14.2 | 19.2, 20.0 |

Paced merges took over twice as long, and the work left from the catch-up reached further into the measured time. The first run was short of CPU: it used 5.9 of its 8 cores on
average, and its threads waited for a core as long as they ran. With 30 cores and the full 75,000 queries/s, four unpaced merges wrote up to 433 MB/s for six seconds, in which
query p99 was 7 to 8 ms and commit p99 8 to 11 ms, as in the other seconds. That was one run of 18 s, with a p99 of 7.2 and 9.6 ms. Its paced counterpart did not finish in time.

**One stall was real.** All three paced runs on 8 cores had a gap of 24 to 34 ms between acknowledgements, at 36.7 to 36.8 s, and queries were unharmed. In that second the device
discarded 197 MB in 7 to 10 requests, where a gradual removal takes about 150. A run that is folded alone has the same name as its output, so the rename unlinked it, and
closing it freed every block at once. It now gets a second name first. In two runs with the fix the same 197 MB took 149 requests, and that second had none of the ten longest
gaps, so none over 10 ms.

Left as it is: the three log nodes fill their spare segments at the same time, every 6.2 s. Over the six runs on 8 cores, commit p99 was 1 to 2 ms higher in those seconds.
