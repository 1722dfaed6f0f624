# Handover: replacing replicas without cooling the fleet's cache

## The problem

Once each page is cached by one owner, a replica holds the only cached copy of its share. Replacing twelve replicas then fetches the working set twice, once
for each page's successor and once for the replacement, and a query of 5 to 12 steps exceeds 10 ms with three misses. The nodes also had no view of each other:
relays derive their tree from the cluster file, and only the client library knew which replicas were ready.

## Membership

| Option | Why not, or why |
|---|---|
| Embed the client library in each node | The same rule by construction, but `PING` cannot tell a stopping replica from a loading one, an idle client takes 1 s to notice, and nothing discovers a replica that no file lists |
| Members as log records | One agreed view, but the log becomes a coordinator, and the view cannot change during the log's outage |
| SWIM gossip | Constant cost for each node, but a change takes several rounds to spread, and the hot lists need a connection between each pair anyway |
| Each compute watches every other | Chosen. A closed connection shows a death at once. The interval grows with the fleet, so each sends at most 200 heartbeats a second |

Only the last was built. The watcher connects, so that the side that notices silence is the side that can reconnect.

**The previous owner is not remembered.** The first plan kept the last `Ownership` for a fixed time after each change. In a rolling restart the view changes every few hundred milliseconds,
so the last one is soon not the one whose caches are warm, and a replica that has just started has none. Instead each replica announces whether it is warming or draining.
The previous owners are the ready and the draining replicas, and the current ones the ready and the warming. Every node derives both from the present states.

**A replica without `peer_reads`** at first announced itself as an owner, but loaded and acknowledged no list, so each other replica's shutdown took the whole `handover_timeout`. Acknowledging at once
would have left its share of the pages with an owner that serves no peer. It now announces that it is absent, so those pages go to the next in rank.

**A renamed replica** was listed under both names. Of two names with one address, a silent one is now hidden if the other was heard later. That needs no state, and a rename back undoes it.

**A deadlock.** The first version called `watch::Receiver::wait_for` with a closure that took the directory's lock, while publishing took the two locks in the other order.
One replica of four hung at start-up in the test of discovery. Such closures now read only the lock-free view.

## One mechanism for start, stop and death

A dead replica cannot be asked for its list, so lists must be sent beforehand. Given that, a stop and a start need only a fresh list: the receiver loads the pages that it now owns
through the ordinary miss path, whose copy sources ask the previous owner. Pushing images would have been a second path to prove against the log's history.

Each page is listed for three successors. With one, a zone's loss (4 of 12) would leave 27% of the lost pages without a living holder of their number. With three it leaves 0.6%, and 3% with 13 of 40.

**A list's limit** was at first 256 MiB, and an endless list took a replica from 56 to 753 MiB. A limit from the receiver's cache alone would refuse every list of a replica with a larger cache.
So each replica announces its capacity, and senders truncate their lists to it. A longer list is discarded and the connection kept, because the cache may have shrunk meanwhile.

The handover does not depend on `prewarm`. That setting was turned off in fleets because it made every replica load the same pages, which is the opposite of a handover.

**A list outlived its warming.** Lists were recomputed when a replica started to warm, but not when it finished. Its next process, if it started before the periodic refresh,
took that old list for its own and loaded nothing: 552 of 2,300 pages missed in one run of the tests on two cores. The end of a warming now recomputes the lists too.
A review by someone else found that fix (0178e50f) correct, with two remarks. Each replacement now costs the other replicas a second scan of their frames. And until that scan ends, which takes seconds with 48 GB,
a replica that restarts again still gets the old list. That costs fetches only.

## Prewarm

A cold replica first kept loading a peer's whole list after its handover. In the `replacement` scenario that was 15,350 pages, mostly that peer's own, against 9,200 that the replica owned.
It now loads its own pages of a list, and others into at most an eighth of its cache. From the primary's list it loads only its own, so forty cold replicas fetch each page once and not forty times.

## Pacing

The handover first used prewarm's pacer, which halves its rounds and sleeps when fetches or its own rounds are slow. On a machine with a load average of 150, every stopping replica then reached its 5 s timeout,
and the fleet moved about 2,000 pages a second with 50 backoffs. The page service's congestion is the best reason to finish a transfer between replicas, so that now only grows, with 32 reads in flight.
After a death the pages come from the page service, and the pacer applies.

## Pages that were handed back

`examples/scenarios/replacement.toml` replaces twelve replicas, two at a time, in under 5 s. With `route_each_step`, the first pairs cost almost no fetches, and the later ones thousands:

| Second of the replacement | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Fetches, 8,000 queries/s, idle machine | 2,794 | 388 | 5,273 | 3,941 | 3,539 | 2,062 |
| Reads that the previous owner could not answer | 62 | 144 | 1,706 | 1,847 | 544 | 163 |
| Fetches with demotion, 4,000 queries/s, busy machine, 1,166 in the second before | 1,277 | 1,260 | 1,054 | 1,048 | 2,153 | 726 |
| Reads that the previous owner could not answer | 229 | 233 | 458 | 502 | 241 | 229 |

The wrong guess was that a replica that is still warming, and so no previous owner, lost pages to the next one. The cause was eviction. A replica owns 9,200 pages and takes 1,800 for each pair that is down, so its 15,360 frames
are full at the fourth pair. Those pages were filed as owned and hot, and eviction recognizes a copy only when it is the oldest, so the replica's own pages went first. Each replica now demotes
the pages of one that becomes ready. Without that, the regression test loses 206 of 2,300 pages.

## Measurements

The figures in `docs/guide/replacement.md` are from before the demotion, on an idle 32-vCPU AMD EPYC with up to 1.5 cores of steal time. They did not alternate with `peer_reads = false`, and covered 10 s after the kill, not a minute.

- **A zone's loss.** The eight survivors loaded 24,000 to 25,000 pages from the lists within the first second, and demand reads fetched the rest. Fetches fell from about 32,000 in that second to under 2,000 in the next.
- **Random routing** had a p50 of 9 ms and a p99 of 20 to 36 ms before any fault, at 1 ms of CPU a query on replicas of one core. So it says nothing about the replacement, except that no query failed.
- **The transfer is not free.** In the first two seconds with `route_each_step`, when few pages had been lost, p99 was 13.1 and 10.9 ms against 6.7. The fleet moved 37,000 to 49,000 pages a second on the threads that serve queries.

`mass-restart`, three runs:

| Fetches | Distinct pages | Ratio | Queries that failed from 3 s on | p99 from 5 s on, ms |
|---|---|---|---|---|
| 605,269 | 295,874 | 2.05 | 135 | 218 |
| 637,690 | 289,671 | 2.20 | 1,572 | 348 |
| 595,482 | 301,462 | 1.98 | 34 | 176 |

The replicas kept 11 cores busy, and had a p50 of 6 to 14 ms before the restart. In the third run, from the second to the ninth second, 421,000 fetches were 174,000 misses of owners for their peers and 86,000 abandoned peer reads.
Most of the rest must have gone past peers that were bypassed as silent or distant. An earlier build gave 1.40, with no failure from 2 s on, on a busy Intel machine where the replicas used 9 cores, and 1.86 to 2.31 when that was busier.
So the ratio follows the replicas' wait for a CPU, and not the membership. One idea was not built: a longer hedge delay while the page service refuses or queues fetches, when a second fetch costs most.

Two later pairs of runs alternated with `peer_reads = false`, after the minimum hedge delay had gone from 2 to 5 ms. `docs/replacement.md` of commit c48d2623 has them. Peers saved 26 to 37% of the fetches and
ended the failures a second sooner, but 1.2 to 2.2 times as many queries failed, and the later p99 was 2.6 to 4.2 times as high. They stay on, because a working set above one cache has no other remedy for Redis clients.
