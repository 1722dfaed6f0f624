# Routing, windows and retries of fetches

## The problem

The cache had one fetch limit for the whole process, and learned of overload only from refusals. A capped link refuses nothing, so replicas'
pages queued in the network ahead of the primary's fragments. The client below it had its own retries, and the simulation a third set of rules.
The prototype's latency window (`experiments/prototypes`) fixed the link, but its fixed targets take a slow server for a queue.

`porthold-routing` now has one `Dispatcher`, with no I/O. The page client, log reads, the cache's adapter and both simulations run it.

Real runs are from a 32-core AMD EPYC VM with a load average of 45 to 98, on reserved cores. CPU time, goodput and failures mean
something there, and tails little. Simulated figures are from `cargo test -p porthold-routing --test simulation -- --show-output`.

## The window

Each connection has a window for each priority, and a lower priority tolerates less delay. The hard part is the base latency: if it never rises, a slow
server starves, and if it rises wrongly, that client lengthens the queue and the others raise theirs. The simulated link is the worst case, a queue in order of
arrival with no bound. The losing rules are in `experiments/routing-windows`.

Commits' goodput as a share of the ideal, seed 1. A: commits alone fill the link, beside 4 replicas. B: 40 replicas start at ten times its capacity.

| The base rises when | A | B | Both servers become 40 to 220 ms slower |
|---|---|---|---|
| Rounds of one round trip stay late for 400 ms after a cut | 0.57 with one replica | 0.005 | 1,738 of 25,000 fail at 40 ms |
| Replies are judged singly, and latency is stable for 100 ms after a cut | 0.46 | 0.001 | None fail |
| A reply after the cut is as fast as the run's fastest | 0.87 | 0.06 | None fail |
| The whole run, across the cut, is within 15% | 0.93 | 1.00 | None fail; with 50 ms of jitter, 7,439 |
| The latency jumps, and is stable for a round trip, with no cut (chosen) | 0.92 | 1.01 | None fail, with or without jitter |

What went wrong on the way:

- **Rounds react too late.** At ten times the capacity a round's first reply takes ten times as long as the last round, so the queue is seconds long by then.
- **A relative band means nothing over a fixed time.** A queue of 1 s is "stable" for 100 ms. In B it grew to 12 s.
- **Forty windows that double together look like a step.** So a step must last a round trip, and for a second after a drain only a jump of 150 ms counts.
- **Jitter is not a queue.** A queue keeps its order, so the time by which replies overtake each other is subtracted. A window of one hides
  reordering, so that estimate rises fast and falls slowly. With one gain for both, 543 of 1,000 requests failed at a delay of 20 to 100 ms.
- **Only reads learned a distance of 100 ms,** which is below the commits' target. Reads then outlasted commits, which kept 2 to 5%. The smallest step is now the same for all.
- **Cutting only to half of the bandwidth-delay product** kept a distant link fuller (87% against 73%), but commits fell to between 20 and 66% in 12 of 18 seeds. The deep cut stays.
- **No doubling for a second after a drain** failed the slow-server scenario in half of 12 seeds.
- **Equal shares** need more than one slot a round trip: the smallest of four clients had 11%. The increase is now the limit's square root.

A reply could carry the server's service time instead. That was not built: it covers neither distance nor an embedder's service.

## The expected wait

It is the queue's length over its measured rate of departures. Limit over latency was rejected on paper, as it is several times too low while a window doubles.
It is zero for the first 100 ms and leaves out the longest gap, or a stall of 300 ms would refuse the reads behind it. Capping every gap at 50 ms made it half
of the truth for a service that takes a constant 200 ms.

## Choosing a node

A node is slow only beside a faster one. An error counts as 100 ms, so a refusing node gets 1% of the attempts. Probes are copies, paid from the hedge budget, so no
request depends on a slow node. A request spills to a slow node only after it has queued for that node's latency.

A node that has not reported the needed LSN ranks behind one that has. Reports are up to 100 ms old, so the earlier router let a copy that was nearly caught up hold fetches
that long. That is the likely cause of the 116 ms p99 after a resume, but it was not reproduced on the old build.

`payments` at 416504b with `interface = "client"`, 60,000 queries/s, a 1 GiB cache, and one page copy paused for 5 s. One run, in which nothing failed and 0.48% of fetches were hedged:

| Query latency, ms | Before | Paused | Resumed |
|---|---|---|---|
| p99 | 11.9 | 10.6 | 9.9 |
| p99.9 | 16.5 | 14.2 | 14.5 |

Two repeats with the final window rule, at a load average of 98, served only 20,000 to 26,000 queries/s in every phase, the one before the pause included. The replica
used 0.6 core and no node counted over 14 drains, so the machine is the likely cause. They are not evidence either way.

## Overload on one machine

`python3 benchmarks/overload --no-ideals CELL`, single runs, as shares of the offered load.

| Cell | Build | Commits | Queries that miss |
|---|---|---|---|
| `page-link` | b4a6bcd | 100% | 43%, with the links 96% full or more |
| `replica-link` | b4a6bcd | 100% | 38%, with the links 97% full or more |
| `slow-page-link`, `slow-page-cpu` | b4a6bcd | No failure | No failure |
| `page-long-stalls` | b4a6bcd; 64deabc | 45 refused; no failure | No failure |
| `page-cpu` | b4a6bcd; 64deabc | 37%; 76% | 24%; 24% |

At b4a6bcd the cache still had its own limit. Under `page-cpu` single connections stall for hundreds of milliseconds, and the reordering estimate then
reaches 180 ms, which weakens the reads' target. A repeat of 12 cells at a load average of 86 was void: requests failed outside the faults, on faf9f36 too.
A later one with the final rule, at 104, gave 100% and 52% for `page-link`, no failure for `slow-page-cpu`, and a void `page-long-stalls`.

## Cost

`cargo run --release -p porthold-routing --example dispatch_cost`, without LTO, one run:

| Fetches a frame | ns a fetch | Allocations a fetch |
|---|---|---|
| 1 | 926 | 1.00 |
| 4 | 608 | 0.25 |
| 16 | 526 | 0.06 |

In a replica at 90,000 queries/s the crate's symbols were 3.5% of `perf`'s samples, or about 0.8 us a fetch. The page is not copied.

Keeping each worker on one copy of a shard makes frames fewer and larger. `payments` with `interface = "client"`, 90,000 queries/s, a 1 GiB cache and 6 s, three
alternating runs of that change alone. The load was near saturation, and the last run without it had 1,002 client timeouts.

| | Replica, us a query | Page nodes, cores |
|---|---|---|
| Fewest unanswered | 30.4, 29.4, 28.1 | 3.27, 3.39, 3.06 |
| One copy for each worker | 29.1, 25.9, 27.0 | 3.14, 2.79, 2.91 |

## Deliberate breaks

Each of 39 breaks was made alone, and each fails the simulation.

| Rule | Breaks |
|---|---|
| Window | None; commits or prefetches with the reads' target; no doubling; no square root; refusals ignored; no resumption after a drain |
| Base latency | No steps; steps without a jump, without stability, or right after a drain; reordering ignored; a drain adopts nothing, or anything; it never falls |
| Choice | Nothing is slow; errors or overdue requests are no samples; no probes; always or never spill; no affinity; no turns; lag ignored in the rank, or altogether |
| Slots | Cancelling frees one; a disconnect frees none; a wait for an LSN takes one |
| Extra attempts | No hedges; unbounded hedges or retries; no validation; `OVERLOADED` is final; silence moves nothing |
| Queue | No priority; late requests are sent; the estimate is zero, starts at once, or counts a stall |

Five first survived. Four got scenarios. The fifth, no hedging while requests queue, was deleted, because a hedge needs a free slot anyway.
The 5 s timeout of a drain has no scenario.

## The window, over 24 seeds

With `PORTHOLD_SEED` from 1 to 24, the rule above missed a bound in 19 seeds at 7ef576f, and 999dcaf in 4. Counts below are failing seeds.

Eight of those failures were a runaway. With 48 clients, windows of one request already queue for longer than the reads' target. A drain that reached its 5 s timeout
adopted the current latency, which lengthened the queue for the next, and after 8 s commits were refused. I first blamed false steps, and three restrictions of steps changed nothing.

| Change | Result |
|---|---|
| The first late reply holds the limit at what is in flight | Commits' p90: 4 of 8, then none |
| The rate at a drain is at most what is in flight over the latency | The runaway: 7 of 8, then 2. Over 24 seeds, still 12 |
| A late run adopts its lowest latency after 1 s, in place of a stability test and a timeout | The runaway: none of 16. The heavy tail: 13 |
| One gain for reordering, and twice the additive increase | The heavy tail and equal shares: none of 24. Jitter at 200 requests/s: 11 |
| Five late replies for a drain, not three (eight brought the runaway's test back) | 6 of 24 in all |
| A reply that was overtaken by 20 ms does not count as late | 4 of 24 |
| Commits adopt after 5 s | Rejected: 12 of 12, since the reads' bases then outgrow theirs |

The cost: with 32 to 56 clients at ten times a link's capacity, commits' median is about 100 ms, where it was 37 ms without the runaway. It stayed there for 40 s.

A client's own stall is no queue. The dispatcher sees it as an overdue check, and the window treats it as reordering. On a replica with 0.06 core, one run each,
drains fell from 87 to 19, and queries that miss rose from 22 to 43% of those offered.

## Not solved

In two of 24 seeds requests fail when both servers get a delay with jitter at 200 requests/s. In two, commits' p90 beside a heavy tail is 164 ms, for a bound of 150.
A delay that grows gradually to under 150 ms is learned by reads and not by commits, so reads may then outlast commits; that was not run.
