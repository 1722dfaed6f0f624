# Making the overload matrix hold

## The problem

After [admission.md](admission.md), single runs failed `replica-link`, `replica-cpu-tight`, `rebuild-page` and a tighter `primary-link`. Two limits no longer bound,
and no cell delayed a node.

All runs are of `python3 benchmarks/overload` on 4 cores of a 32-vCPU AMD EPYC virtual machine with a load average of 50 to 160, without LTO. What a CPU quota bought
changed by a factor of two within seconds. Variants were therefore compared on the three replicas of one run where possible. Percentages are of the offered load unless
they name the ideal. No run had a wrong answer.

## A query's second miss

In `replica-link` the link was full, yet misses had 79% of the ideal. I expected a fault of the window. The page counts showed another: a query misses one page and then five,
and a read was admitted if the queue took under half of its remaining time. The first read has more time left, so the queue settled where nearly every first read passed
and most second reads did not. 600 first pages and 170 times five make the 1,450 pages a second that the links carried.

| Option | Result |
|---|---|
| One threshold for both reads | Not built. By arithmetic, independent admissions still waste 13% here |
| Earliest deadline first | Not built. New reads would wait far longer than estimated, and be refused late |
| A priority from a hash of the LSN | Not built. The remaining time still favours the first read |
| After a refusal, a read at a new LSN may queue for an eighth of its time, and one at an admitted LSN for half | 35% became 39 to 40%. In the simulation, 98 to 100% of the link is useful. But `mass-restart` failed about 2,000 more queries |
| The same, once refusals have recurred for 2 s (**chosen**) | 37 to 39%, which is 90 to 94% of the ideal |

With no commits every query has the same LSN, and the rule does nothing.

## A replica with 0.06 core

The guess was that the quota makes stalls of 100 ms in a row. The times of `perf` samples show otherwise: the process runs for about 1 ms in each 18 ms, and a stall of 100 ms
comes about once a second, when the prefault thread commits one huge page in 6 ms. That thread took 13% of the quota. The queue is real.

The windows did take the wait for the processor for congestion, [which is fixed](request-routing.md#the-window-over-24-seeds). Changes to the processor rule gained little.
`experiments/prototypes/mean-worker-wait.diff` has most of them, and applies to 5d38a18.

| Variant | Queries, against the same run's other replicas |
|---|---|
| The standing wait follows the mean wait of turns, not each round's longest | No clear change, in separate runs: 30 to 58% against 31 to 48% |
| That, with a weighted sum for the geometric mean, or smoothed | From 12% fewer failures to 26% more, and more timeouts in `replica-cpu` |
| That, and connections move to the worker with the shorter wait | From 5% more failures to 11% fewer |
| That, and a worker sheds less while another has a short wait | 4 to 16% fewer failures at full load, none at 70%, and more timeouts in `replica-cpu` |
| Little or no shedding | At 70% of the load, 72 to 82% succeed instead of about 55%, as on faf9f36. At full load no gain, and `replica-cpu` answers a third of its queries late |

Two causes remain. The rule sheds too early under such a quota: at a quarter of the load it refused a fifth of the queries, while hits took 200 ms.
And over untagged connections a refusal costs a packet each way, about a fifth of a query. If the processor sustains a share G of the load, it then serves (5G - 1) / 4,
which is under 80% of G below G = 0.56. That gives 21% for G = 0.37, and 17 to 25% were measured. With `--set interface=client`, one run served 99%.

## The primary's link

A packet capture at 4,000 commits/s shows 3.15 MB/s of requests (784 bytes each), 0.14 of the clients' acknowledgements, 0.86 of fragments and 0.03 from the log.
A refused request has already crossed the link. So with a capacity of C MB/s no server can complete more than (C - 3.29) / 0.22 thousand commits a second, somewhat more
once pipelining saves headers, while a lighter load sustains C / 1.04 thousand. Below about 3.5 to 4 MB/s, 80% needs clients that send less. The client library has a fixed window of 4,096, and does not.

| Limit, MB/s | `resp` | `client`, one run |
|---|---|---|
| 4.07 | 96 to 97% | |
| 3.7, where 87% is sustained | 39 to 40% | 29% |
| 2.5 | 7 to 9% | 14% |

At 3.7 MB/s about 80% succeed for four seconds while their latency rises to 900 ms, and then almost none. The link then stays full with the fetch windows at one or two requests,
so resends and the clients' backlog fill it. **This is an overload that sustains itself, and it is not solved.**

| Attempt | Commits |
|---|---|
| None | 40 to 42% |
| The eighth applies to commits too (kept, as one rule for all priorities) | 39 to 40% |
| Stricter steps, and commits adopt a base only after 5 s. A wrong guess: a trace shows that the base stays at zero | 43 to 63% |
| Those, with a target of 100 ms | 51%, one run |
| A commit is not appended within twice the log's latency of its deadline | 41 to 55%, with at most 565 `UNKNOWN` instead of 2,000 to 3,600 |
| That, and the expected wait is at least the last request's (`experiments/prototypes/late-commits.diff`) | 44 to 52% |

In the last runs most refusals came from the log's queue and not from that of fetches, and most timeouts were not those of fetches. The next things to trace are the estimate from one batch,
and the wait behind a connection's earlier commits.

## Snapshot age on a capped log

The leader sends the log twice, and a follower with three subscribers three times. A shorter queue at the primary never lowers the rate below the leader's capacity,
so that follower's subscribers can fall behind by a third of a second each second. They reached 4.3 s in 10 s, and would go stale in a longer overload.

`experiments/prototypes/paced-commits.diff` paces commits at 40% of the measured capacity while a subscriber lags, for 4 s after the log was congested.
The age then peaked at 1.9 to 3.5 s and fell again, with 46 to 54% of the commits instead of 48 to 59%. It is not in the product, because it was not run on separate machines,
where commits have little margin.

## How an ideal is measured

The best of up to 18 steps of 2 s is biased upward on this machine. A peak that would fail a cell is now offered again for 10 s, as often as the cell runs, and so are lower rates.
This can only lower an ideal, so the table also gives each result under 80% of the peak. At its default rates `load-3x-link` starved the load generator, which ran 1 s late. Such a run is now invalid.

## The matrix

Three runs each, with the policy of 7beae4d and `--baseline` faf9f36. Percent of the ideal, or of the offered load where that is over 80. Over 100% means that the sweep found less than the run did.

| Cell | Commits | Queries | Misses | Verdict, and the worst share of the peak if under 80 |
|---|---|---|---|---|
| `primary-link` | **45-46** | 100 | 100 | **Fail** |
| `primary-link-tight` | 7-9 of the load | 100 | 100 | **Fail**. No sweep |
| `primary-cpu`; `primary-cpu-tight` | 100-108; 91-110 | 100 | 100 | Pass |
| `log-link` | 97-118 | 97-100 | 97-100 | Pass |
| `log-cpu` | 100-137 | 100 | 100 | Pass; commits just under 80 |
| `page-link`; `shards-page-link` | 100 | 96 | 98-99; 96-97 | Pass |
| `page-cpu` | 100 | 100-106 | 84-94 | Pass |
| `page-cpu-tight` | **78**-88 | 100 | **64-70** | **Fail**; misses 42. An earlier build passed, with 80 to 83% of the commits |
| `replica-link` | 100 | 96-97 | 90-94 | Pass |
| `relays-replica-link` | 100 | 100-102 | 84-92 | Pass; misses 77 |
| `replica-cpu` | 100 | 87-105 | 82-101 | Pass |
| `replica-cpu-tight` | 100 | **35-44** | **48-67** | **Fail**; queries 25. An earlier build had 46 to 67 |
| `replica-starved` | 100 | 89-106 | 100-137 | Pass |
| `late-log-replica-cpu` | 100 | 98-109 | 100-112 | Pass |
| `lag-log-link` | 98-100 | 100-106 | 94-103 | Pass |
| `lag-log-cpu` | 97-100 | 90-111 | 84-128 | Pass; queries 77, misses 60 |
| `load-3x-link`, with rates and limits halved | 100-105 | 100-103 | 98-103 | Pass |
| `load-3x-cpu` | 89-110 | 100-116 | 99-121 | Pass; commits 73 |
| `slow-relay-link` | | | | **One query** failed in one run |
| Seven other slow nodes, eight stalls, both rebuilds, `mass-restart`, `primary-pause` | | | | Pass |

The retests of the two tight CPU cells were cut short, and their figures come from the reports so far. That one query is counted on a healthy replica, in the second in which the capped one went stale.
It was probably moved from there after it had used its time. The earlier failure of `rebuild-page` did not recur in four runs, and its cause is unknown.

With `--shards 3 --replicas 5 --rate-factor 0.6 --limit-factor 0.5`, which was run only after the last change:

| Cell | Commits | Queries | Misses | Verdict |
|---|---|---|---|---|
| `primary-cpu` | 100-138 | 100 | 100 | Pass |
| `log-link` | 100-104 | 89-100 | 89-100 | Pass; commits 78 |
| `log-cpu`, at 0.02 core | 4-8 of the load | 62-94 of the load | 59-92 of the load | **No verdict**; commits 25. No retest sustained more than these runs' median, and faf9f36 fell to zero |
| `shards-page-link` | 97-100 | 97-98 | 94-96 | Pass |
| `page-cpu` | 100 | 90-93 | 86-90 | Pass |
| `replica-link` | 100 | 100-103 | 81-90 | Pass |
| `load-3x-link` | 93-113 | 100-113 | 91-102 | Pass |
| `slow-page-link`, `slow-follower-link`, `page-long-stalls`, and `page-link`, which did not bind | | | | Pass |

Untagged clients that overload a compute through a few deep pipelines are still not shed, by design.
