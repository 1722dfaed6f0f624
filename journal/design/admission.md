# Admission at the compute

## The problem

On faf9f36 a compute that was short of processor time answered everything, late. A commit was refused for the log's queue only after
its fetches, and a stall of 250 ms counted as a collapse. Servers had four more loops, which disagreed with the clients'.

Unless a table says otherwise, figures are **single runs** of `python3 benchmarks/overload --no-ideals CELL`, as the percent of the offered
commits / queries / queries that miss. Nine or more nodes and the load generator had 4 cores of a 32-vCPU virtual machine, on which
compilers kept the load average at 35 to 90. Link cells repeat within a few points, and CPU cells only roughly. No run had a wrong answer.

## The prototype

`experiments/admission-windows/admission.diff` applies to faf9f36, and `PORTHOLD_EXPERIMENT=all,no-old-loops` turns it on. It gave
fetches, commits and first reads a window each, with a latency target. Its benchmark had twice today's rates and assumed that cost is linear
in the rate. Percent of that ideal for commits / hits / misses, the median of three runs:

| Limited | faf9f36 | Prototype |
|---|---|---|
| The primary's link | 19 / 100 / 100 | 200 / 100 / 100 |
| The page nodes' links | 55 / 100 / 85 | 100 / 100 / 95 |
| The replicas' links | 100 / 91 / 60 | 100 / 100 / 93 |
| All links, at three times the load | 191 / 21 / 20 | 94 / 77 / 77 |
| The primary's CPU | 23 / 100 / 100 | 42 / 100 / 100 |
| The log's CPU (noisy) | 67 / 84 / 83 | 100 / 100 / 100 |
| The page nodes' CPU | 56 / 100 / 155 | 71 / 100 / 23 |
| The replicas' CPU | 100 / 81 / 48 | 100 / 94 / 36 |
| All CPUs, at three times the load | 10 / 168 / 138 | 66 / 109 / 74 |

Results of 200% show that those ideals were wrong, so the benchmark now measures them. The prototype's fixed targets took a slow server
for a queue. Its commits kept their slots until the subscribers had them, so three slow replicas cut commits to 17%.

## A worker's processor

An event loop serves every ready connection once in a round, so overload shows as rounds that keep growing. The rule has to tell that from a stall.

| Rule | Verdict |
|---|---|
| Refuse after 200 ms in the socket, as the prototype did | A stall of 300 ms fails requests, and so does a deep pipeline |
| Refuse after half of the timeout | Not built. A query waits in five or six rounds |
| CoDel: a long limit until the queue has stood, then a short one | Not built. Admitting is cheap and the work comes later, so each return to the long limit admits seconds of work |
| The geometric mean of a request's wait and a standing wait that doubles at most once a round | Built first. Under a quota, short rounds alternate with stalls and reset it, and it needed seven long rounds to start |
| The same, doubling or halving at most once in 100 ms | **Chosen.** It is a median over time, and the share admitted falls smoothly |

| Cell | faf9f36 | Once a round | Once in 100 ms |
|---|---|---|---|
| `load-3x-cpu` | 3 / 54 / 40, not recovered in 4 s | 8 / 51 / 15, not recovered in 4 s | 26 / 36 / 21, recovered in 1 s |
| `primary-cpu-tight`, commits | | 11 | 19 |
| `replica-cpu-tight`, queries | | 33 | 11 |

The later builds also had other changes to fetches. The first guess for the threshold, a sixteenth of the timeout, refused too much. A packet costs about as much
as a request here, so longer rounds are cheaper, and under a small quota replay alone causes waits that no refusal removes.

| Share of the timeout | 1/16 | 1/10 | 1/6 |
|---|---|---|---|
| 12,000 commits/s on 0.3 core: commits; their median | 44; 220 ms | 51; 310 ms | **62**; 470 ms |
| `primary-cpu-tight`: commits | 29 | 29 | **40** |
| `replica-cpu`: queries / misses | 24 / 24 | **51 / 49** | 45 / 38, many late |
| `replica-cpu-tight`: queries / misses | 25 / 16 | **25 / 14** | 30 / 10 |

With 1/16, a machine that was merely busy also refused commits that would have taken 200 ms.

Two queues were invisible at first. rustls reads 4 KiB at a time, so a turn left the rest in the socket and rounds stayed short. And the backlog of a
tagged connection did not show in `FIONREAD`, presumably because it stays in the sender's buffer. A turn now reads 32 KiB, and buffers up to 4 MiB of tagged input.
The age of input on an idle connection comes from `TCP_INFO`, which is called only if the previous round began over 30 ms ago.

## The log's queue

The plan was to delete the estimate by drain rate. A window on all running commits would count those that wait for a paused shard against the others, so the estimate
stayed, and moved in front of the fetches. Its time constant went from 250 ms to 1 s, and it applies once the oldest record's age and the recent mean wait
add up to three quarters of the budget. `leader-long-stalls` went from 190 failures to none.

A wrong guess: that every pipelined commit could wait for its connection's earlier ones instead of being refused. Its timeout then starts late, and in `load-3x-link`
up to half of the commits were answered after the client had given up. Only a pipeline that has reached the limit of running commands waits now.

## Feeding subscribers

A lagging subscriber does not say whose link is slow. The primary has a second signal for free: if the log's links or CPUs are congested, appends are slow too.
So it lowers the bound of the log's queue only while both hold.

| Option | `log-link` | Snapshot age after 10 s |
|---|---|---|
| Nothing, with the egress pacer | 61 / 94 / 93 | 4.7 s |
| Nothing, without it | 60 / 98 / 98 | 4.2 s |
| The bound falls to 31 ms | 52 / 100 / 100 | 0.5 s. In `load-3x-link` the leader's link was 40% idle |
| The same, with no grace for the oldest record | 34 / 98 / 98 | 1.6 s |
| The bound is 60% of the mean wait | **Chosen**: see the last table | |

Not built: a follower that delays its acknowledgements (the other one makes the quorum), and pacing appends to the fastest TCP flow's rate (a false alarm spirals to zero).
The weakness of the chosen rule: a replica that lags for its own reasons, beside a log whose latency has risen by over 83 ms for good, slows commits for nothing.

## Deleted loops

| Cell | With the egress pacer, the link-wait rule and early refusals | Without |
|---|---|---|
| `page-link` | 100 / 76 / 39 | 100 / 76 / 39 |
| `replica-link` | 100 / 73 / 33 | 100 / 73 / 33 |
| `lag-log-link` | 100 / 55 / 39 | 100 / 77 / 69 |
| `load-3x-link` | 70 / 58 / 44, with replicas 4 s behind | 54 / 69 / 32 |
| `rebuild-log`, failures | 180 | 7,822. With a window of 512 KiB, none |
| `rebuild-page`, failures | The run was invalid | 1,352, with twice the data. With the window, 3 |

Only rebuilds needed the pacer, and a small HTTP/2 window does that job with no loop. By arithmetic it limits a rebuild to about 200 MB/s at a round trip of 2 ms, and to 20 MB/s at 20 ms.
The `Clock` call stays, because backups use it. `refuses_reads_past_its_capacity_but_not_a_commit` tested the early refusals, and became
`queues_reads_past_its_capacity_behind_a_later_commit`.

## The matrix

Builds at or just before 28c3fbc, one run each unless noted. Percent of the offered load, and in parentheses of the measured ideal.
A star means that faf9f36 was swept too. Over 100% is the sweep's resolution of a tenth of the load, or a backlog that the cell built up.

| Cell | Commits | Queries | Misses | Verdict |
|---|---|---|---|---|
| `primary-link`, `log-cpu` | 100 | 100 | 100 | Pass, but these limits no longer bind |
| `primary-cpu`* | 65 (105) | 100 | 100 | Pass |
| `log-link`* | 47 (112) | 99 | 99 | Pass. The snapshot age peaked at 1.9 to 4.6 s in three runs |
| `page-link` | 100 | 81 (99) | 52 (91) | Pass |
| `shards-page-link` | 100 | 81 (98) | 53 (94) | Pass |
| `page-cpu` | 98 | 67 (100) | 56 (100) | Pass |
| `replica-link` | 100 | 73 (98) | 33 (**79**) | **Fail** |
| `relays-replica-link` | 100 | 75 (98) | 37 (89) | Pass |
| `replica-cpu` | 100 | 50 (99) | 47 (97) | Pass |
| `replica-cpu-tight`* | 100 | 39 (**48**) | 17 (**24**) | **Fail** |
| `replica-starved` | 100 | 16 | 8 | Commits pass. No sweep |
| `late-log-replica-cpu` | 100 | 92 | 92 | Pass |
| `lag-log-link` | 100 | 79 (100) | 72 (95) | Pass |
| `lag-log-cpu` | 100 | 60 (100) | 45 (100) | Pass |
| `load-3x-link`* | 47 (93) | 66 (100) | 42 (89) | Pass |
| `load-3x-cpu` | 55 (106) | 55 (100) | 24 (100) | Pass |
| Five slow nodes, eight stalls, `rebuild-log`, `mass-restart`, `primary-pause` | | | | Pass |
| `rebuild-page` | | | | **Fail**: 3 queries |

`primary-cpu-tight` and `page-cpu-tight` were not run on these builds. Three earlier runs failed while compilers competed with the nodes, whose cgroups did not yet
have the benchmark's priority: `load-3x-link` (commits at 45% of the ideal), `page-link` (recovery) and `replica-cpu` (misses at 75%, and recovery).

With `--shards 2 --replicas 4 --rate-factor 0.75 --limit-factor 0.6`, on which nothing was tuned, six of eight cells passed: `page-link`, `log-link`, `log-cpu`,
`slow-page-link`, `slow-follower-link` and `page-long-stalls`. `replica-link` kept 64% of the ideal misses, and `primary-link` 29% of the ideal commits.

Bounds of 15%, 35% and 60% of the mean wait gave 55, 46 and 45% of the commits in `log-link`, and 47, 52 and 54% in `load-3x-link`: no clear winner.
In a loop by itself, the processor rule's arithmetic takes 5 ns a turn and 16 ns a round. The hit path was not compared end to end.

[overload-matrix.md](overload-matrix.md) continues from here, with the causes of these failures and what is not solved.
