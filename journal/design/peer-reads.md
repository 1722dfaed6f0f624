# Peer reads: a miss asks the page's owner

## The problem

[Affinity](affinity.md) makes the replicas' memory one cache only for queries that have a key and use the client library. Stock Redis clients, attached
processes, SQL, and queries whose steps read unrelated pages still fetched whatever their own replica lacked. With 5 to 12 dependent steps and a working set of six caches
that is 7 fetches a query, and a p99 of 23 to 31 ms was measured on such workloads. A model gave 7 ms if a miss went to another replica in 300 us and a step added 100 us.

The same model, for `payments` with 48 GB caches, showed that the eviction policy matters as much as the transport:

| Fetches a query | 2 replicas | 8 | 40 |
|---|---|---|---|
| No peers | 0.46 | 0.46 | 0.46 |
| Peers, with one LRU | 0.41 | 0.25 | 0.077 |
| Peers, with 75% protected for owned pages | 0.38 | 0.14 | 0 |

It also gave the cost where peers cannot hit: a query's CPU rose from 19 to 26 us.

## The transport

The page service's client and server could have carried peer reads. They were not used. That client chooses among equivalent nodes, retries, and has a window and a
timer task for each group, and a peer is one node that must never be retried. Its heartbeats would also have run on every pair of replicas. `porthold-peers` has no sockets instead, so
the simulation runs the real client and server.

Each worker has its own connection to each peer, opened on first use and closed after a minute without one. A miss is queued under one uncontended lock, and the link's task runs after the
client port's time slice, so the misses of that slice share a frame. The owner reads and replies on the worker that has the connection, with no task for a hit.

A miss asks two copy sources in order: the owner, and for a page that this replica has just been given, the previous owner. A single source with a list of candidates would have repeated
the cache's own loop over sources. With two, an owner that misses for a peer excludes only the first, and so still asks the previous owner.

**A cycle.** Excluding the source is not enough to prevent forwarding. If two replicas each take the other for the owner, each one's read for its peer joins its own load, which waits for that peer. So a
replica fetches for a peer only a page that it owns in its own view, and otherwise answers from memory.

## When to stop waiting

These are the first rules. [Peer hedging](peer-hedging.md) replaced most of them.

An owner's hit takes 0.4 ms and its fetch up to 5 ms, or far longer under overload, so one timeout cannot serve both. The owner therefore acknowledges each frame at once, with the hits.

| Option | Result |
|---|---|
| One fixed timeout | Short, it repeats every slow fetch. Long, a paused owner costs every read that long. Not built |
| Unacknowledged: one fetch time. Acknowledged: four | Built first. `mass-restart` made 1.40 fetches for each distinct page, mostly from abandoned reads: the asking replica's estimate lacks the owner's queue |
| The same, but an acknowledged read waits up to 20 hedge delays while the owner answers probes, and prefetches wait 100 ms | Chosen |

The hedge delay was at first the time of a fetch and at least 2 ms. On a busy machine 1 to 3% of the reads were then abandoned, which alone can exceed the goal of 0.02 fetches a query, so it is at least 5 ms.
An owner that was cut off from only the page nodes made each miss wait the longest time, 110 ms, for the 7 s until it left the membership. It now answers from memory once its page client has no serving copy of the shard.

Probes are empty frames. With real reads as probes, one in 64 steps of a distant peer would put a tenth of the queries of eight steps in the tail.

## Owners that rarely hit

The measured hit rate cannot decide alone: a bypassed owner gets no reads, so it never learns the pages, and a cold fleet would bypass itself for good. Sending a fixed 1/64 of the pages regardless does not help
by itself either, because the owner has room for all of those, which overestimates its hit rate 64 times in capacity. So the owner keeps a direct-mapped table of 1/64 of its frames for that sample, and
asks to be bypassed only when the table has been filled once and both it and the real cache hit under 10%, or twice and under 20%.

**A wrong guess.** At first every frame had the same weight, so that reports would not outvote small queries. With uniform `payments` queries, the one-page reads of index leaves, which do hit, then outvoted
the five-page reads that never do: 0.96 peer reads a query remained. A frame now counts as its pages, up to eight, which leaves 0.06. Even then a profile had about 3% in looking up owners, so that is skipped while all are bypassed.

The sample is of groups of 8 pages. With extents of 64, a dense working set of six 128 MiB caches has about three sampled extents for each owner, and one owner in twenty would have none.
Extrapolating from the first hits would bypass sooner, but also during the first pass over any data that is read in order, so it was not built. The cost is that uniform reads pay for peer reads until the caches have filled once.

## Eviction

A fixed protected share wastes memory in a small fleet and is too small in a large one. Instead a **copy**, a page whose owner is another replica, ages faster, and the two kinds compete in one policy.
Pages that the fleet has stopped reading age out, so the share follows demand. The tuner counts a copy's miss as an eighth of a fetch.

`cargo run --release -p eviction -- fleet`, in `experiments/`, runs the real policy and tuner on 8 or 12 caches of 16,384 pages with random routing. The cells are fetches and peer reads for
each read, without the reports' own, on 8 replicas.

| Workload | Copies age like other pages | As built |
|---|---|---|
| Six caches, slow drift | 0.39%, 83.4% | 0.10%, 83.5% |
| Six caches, fast drift | 8.23%, 84.6% | 2.04%, 84.8% |
| Six caches, 20% reports | 0.96%, 83.7% | 0.30%, 86.6% |
| Six caches, 60% reports | 13.83%, 84.4% | 1.13%, 87.1% |
| Zipf 0.7 over six caches, 20% reports | 12.02%, 52.6% | 0.59%, 63.5% |
| Zipf 1.1 over five caches | 2.10%, 9.4% | 0.03%, 14.0% |
| Zipf 1.1 over 150 caches | 13.99%, 17.9% | 11.44%, 23.0% |
| Half a cache, fast drift | 2.00%, 14.0% | 2.00%, 21.8% |
| Half a cache, 20% reports | 0.00%, 0.0% | 0.00%, 0.1% |

**A wrong guess.** The first version only aged copies 32 times faster. That also divided their bonus for frequency by 32, so pages of reports, read once but owned, displaced a working set that fitted in every cache.
Multiplying every bonus by 4 while the cache has copies fixed that. Runs of half the length, with fetches / peer reads in %:

| Age factor, bonus factor, cost of a copy's miss | Six caches, fast drift | Six caches, 20% reports | 60% reports | Zipf 1.1, five caches | Half a cache, 20% reports |
|---|---|---|---|---|---|
| 32, 1, 1/32 | 2.04 / 85 | 0.19 / 87 | 8.65 / 87 | 0.14 / 15 | 0 / 40 |
| 32, 4, 1/32 | 2.04 / 85 | 0.30 / 87 | 2.47 / 87 | 0.14 / 15 | 0 / 0 |
| **32, 4, 1/8** | 2.04 / 85 | 0.30 / 87 | 2.49 / 87 | 0.15 / 14 | 0 / 0 |
| 16, 4 (2 for most copies), 1/16 | 2.35 / 85 | 0.31 / 87 | 2.50 / 87 | 0.20 / 14 | 0 / 0 |
| 8, 4 (1 for most copies), 1/8 | 2.67 / 85 | 0.36 / 86 | 2.66 / 87 | 0.47 / 13 | 0 / 0 |

**A fleet that is 90% full.** After the lost zone of `replacement`, eight replicas fetched up to 1,490 pages a second for over ten seconds, where 200 are new. Copies arrive as fast as owned pages are read, so at a factor of 32
an owned page lasted about 6 s without a read, and 2% of its reads come later than that. The factors are now 128 and 16. The same simulation with 15,360 pages, reads 1 to 2.2 million:

| Age factor, bonus factor | 7.2 caches, drift | Six caches, 20% reports | 60% reports | Zipf 0.7, 20% reports | Zipf 1.1, 150 caches | Half a cache, fast drift |
|---|---|---|---|---|---|---|
| 32, 4 | 0.47 / 86 | 0.52 / 87 | 16.6 / 87 | 4.01 / 65 | 13.0 / 28 | 2.0 / 14 |
| 32, 4, and a copy may go after one tick instead of four | 0.44 / 86 | 0.50 / 87 | 16.3 / 87 | 3.83 / 65 | 13.0 / 28 | 2.0 / 14 |
| The same, with 256 for a copy that was read once | 0.30 / 86 | 0.46 / 87 | 15.9 / 87 | 3.76 / 65 | 12.9 / 29 | 2.0 / 21 |
| **128, 16** | 0.29 / 86 | 0.31 / 87 | 14.6 / 87 | 2.74 / 75 | 13.0 / 28 | 2.0 / 14 |

In the first column 0.29 is the new pages alone. The cost is in the fourth: ten more peer reads for 1.3 fewer fetches.

The primary asks no peer. When it did, its reads loaded a candidate's cache as a side effect, and its commits would have filled the owners with pages that no query reads.

## Measurements

**A 32-vCPU AMD EPYC machine that ran nothing else**, commit 8b977977, three alternating rounds, beside 30,000 commits/s. Its host withheld up to 5.8 cores, except in the third round, which is given first in each cell.
Runs of the traces with peers were measured for 15 s, and all others for 4 s. The traces had the seed 9001. No query failed.

| Workload | Routing | Query p99, ms | Fetches a query | Replica's CPU, us a query | Runs that were not valid |
|---|---|---|---|---|---|
| `scattered-steps`, 2,000 queries/s on each of 8 | No peers | 72.9 (5.2 cores withheld); 98.9, 60.8 | 7.1 | 440; 430, 489 | 1 |
| | Peer reads | 23.0; 48.9, 51.3 | 0.025; 0.108, 0.122 | 791; 715, 700 | 2 |
| | `route_each_step` | 7.9; 16.5, 20.2 | 0.012 | 300; 263, 245 | 0 |
| `scattered-reports`, 1,500 on each of 12 | No peers | 53.4; 75.1, 53.9 | 7.2 | 451; 406, 446 | 1 |
| | Peer reads | 42.4; 58.6, 55.8 | 1.53; 2.17, 1.69, of which 1.1 are the reports' | 667; 642, 640 | 0 |
| Uniform accounts in 390 million pages, 6,000 on each of 4 | No peers | 13.2; 17.9, 19.7 | 5.41 | 260; 248, 244 | 1 |
| | Peer reads | 13.3; 15.2, 16.2 | 5.36 | 275; 270, 260 | 0 |
| `payments`, 80,000 on one replica of 1 GiB | No peers | 6.9; 7.6, 18.0 | 1.115 | 32.9; 35.3, 31.7 | 0 |
| | Peer reads | 7.2; 7.4, 7.9 | 1.115 | 34.9; 36.3, 35.1 | 0 |

**The goal of 10 ms was missed with peer reads at these rates.** The fetches are gone, but the replicas ran out of threads: eight used 12.6 of their 16, and twelve used all of their 12. At such rates each connection carries a read every millisecond,
so nothing is batched. A peer read is then four system calls and three wake-ups, one of them for the injected delay, and took about 70 us of CPU on this machine, where a whole step that hits takes 35. A profile on an Intel machine was flat: 39% in the
kernel, and no function above 5%. Twelve replicas that share 32 CPUs have since been given two threads each. That, lower rates, and the skipped lookups above were not measured on an idle machine.

**The default for a query with no key** stayed peer reads, until the client learned to [choose](affinity.md#the-default-for-a-query-with-no-key). `route_each_step` needs half the messages, and is far better on `scattered-steps`. But it costs the client 22 to 25% more CPU on uniform reads, where peers are bypassed,
it helps only the first page of a step, and it exists only in the client library. The two work together: with both, a step that goes to another replica than its owner no longer fetches.

**`fleet-cache` with peers alone** was run only at a quarter of its pages, caches and rates, once, on a shared Intel machine with a load average of 50 to 100. The run was not valid.

| Seconds | Page service | Fetches a query | Of those, owners' misses for peers | Abandoned peer reads a query |
|---|---|---|---|---|
| 90 to 110 | Caught up | 0.009 | 0.008 | 0.0004 |
| 110 to 129 | Caught up | 0.005 | 0.005 | 0.0000 |
| 132 to 144, while the machine stalled for 200 ms at a time | 2 GiB behind | 0.071 | 0.003 | 0.047 |

It made 0.72 peer reads a query. A run without peers, at about the same time, made 0.53 fetches a query at 131 us of CPU, against 113 to 138 us in the first two rows.

`peer_delay` of 300 us was first delivered with a median of 331 to 367 us on replicas that were not saturated, since a timer takes time to wake its thread. Frames are now due 25 us early, which gave a p1 of 283 and a median of 299 us.

## Deliberate breaks

| Break | Tests of `porthold-peers` | Simulation, 2,940 seeds |
|---|---|---|
| The asking replica skips the proof of history | Caught | Seed 1805 fails P1. No seed did until the runs with only restores were given peers |
| A lagging owner labels its image with the requested LSN | Caught | Seed 200 fails P1 |
| The owner reads at its newest LSN | Not run | No failure: the cache rejects an image that is too new |
| An owner fetches a page that it does not own | Caught | Not run. It costs time only |
| Copies age like owned pages | Caught: 22,808 fetches of 12,288 pages | Not run |
| Peers do not share a turn | Caught | Not run |

`chaos-peers`, for 25 s at a third to a half of its rates, reported 92 wrong reads with the second break, and none without it.
