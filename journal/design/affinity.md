# Affinity: the replicas' memory as one cache

## The problem

Any query could go to any replica, so every replica cached the same pages. In `fleet-cache`, eight replicas with 2 GiB each
serve 10 GB of pages, and fetched 0.40 pages a query although the data fits in their memory. A trace that sent each account to
one replica cut 0.62 fetches a query to 0.014 on the unchanged nodes, so the choice of the replica was the whole cause.

A discrete model of `payments` with 48 GB caches, which reproduced those figures, gave:

| Fetches a query | 2 replicas | 8 | 40 | 40, queries with no key |
|---|---|---|---|---|
| Any replica | 0.46 | 0.46 | 0.46 | 0.46 |
| Affinity by key | 0.33 | 0.088 | 0 | 0.46 |
| Each step routed by its page | 0.33 | 0.088 | 0 | 0 |

## The owner function

Rendezvous hashing needs no coordinator and no table, gives the ranked successors for free, and divides a lost replica's extents among
all others. A ring would need hundreds of points for each replica to be as even. Jump hashing numbers the members, so it cannot lose one in the middle.
The hashes are FNV-1a and SplitMix64's finalizer, and not XXH3, because another language needs eight lines for them and no library.
The unit is an extent of 64 pages, so that adjacent pages, which are read together, mostly have one owner.

## Hot keys and the load bound

The top account has 11.5% of the queries. In the model, plain hashing gave the busiest of 40 replicas 5.1 times the mean load, and spreading the keys above 1% of
one replica's load gave 1.0. A bound on requests in flight raised fetches from 0.008 to 0.13, because so few are in flight that their random variation
crosses any useful bound. The bound is therefore on the last 256 reads for each replica, where 1.25 times the mean is four standard deviations.

Two things differ from the model. The sketch counts extents and not pages, since 64 pages with 0.9% each would put 58% of a replica's load on one owner.
And the bound is a constant 320 reads. The model took 1.25 times the window's current mean, which sends a new client's second query for a key away from its owner.

## Owners that fail

Choosing the replica with the fewest unanswered requests had avoided a paused or lagging one by itself. A key removes that feedback: an eighth of the queries would
keep going to a paused owner until the 400 ms of silence end, and a read whose token the owner has not replayed would wait there until it failed.

| Option | Why not, or why |
|---|---|
| A short `TIMEOUT` on the first attempt | It also ends slow fetches, and a paused node does not enforce it |
| Hedge every read after 5 ms | Every slow miss would be fetched again, by a replica that does not own it |
| Raise `MIN` to the highest LSN that the client has seen | A lagging owner shows at once, but reads then wait for an LSN that they do not need, and fail if its only replica dies |
| Hedge only if the owner is silent, slow or not known to have replayed the LSN | Chosen. An owner that answers other reads at that LSN is waiting for a fetch, as its successor would |

These were judged by reasoning, and only the last was built. Hedges alone would add 5 ms to all of a stalled owner's reads and exhaust the hedge budget, so an owner that
is overtaken gets a circuit breaker. It opens when the hedge wins, and not when it is sent: otherwise one session with a token from the future would open every replica's.
A probe closes it only if its answer is at most 5 ms behind. Without that, a replica that is always 20 ms behind would pass each probe that has an old token.
Refusals by over half of the replicas are ignored, since a fleet that drops affinity under overload multiplies its fetches (invariant 14).

**A wrong guess.** A responsive owner that has replayed the LSN was at first never hedged. With a replica isolated for 4 s, two queries then failed: it answered their first steps from
its cache, and could not fetch the last. Such a read is now hedged once, after about 150 ms and only within the budget, since the cause may instead be an overloaded page service.

## Measurements

These runs shared a 32-core Intel machine with a load average of 50 to 115. None was valid, none had a wrong answer, and their latencies mean little. Counts and CPU times are comparable within a table.

`fleet-cache`, one run each. The scaled runs have an eighth of the pages, the cache and the rates, and ran at the same time.

| Routing | Scale | Fetches a query | Busiest replica over the mean | Replica's CPU, us a query |
|---|---|---|---|---|
| Home replica | An eighth | 0.528 | 1.01 | 81 |
| Key | An eighth | 0.020 | 1.01 | 73 |
| Each step | An eighth | 0.024 | 1.04 | 70 |
| Key, with a quarter of the warm-up's queries failing for lack of cores | Full | 0.025 | 1.00 | 21 |
| Key, with a third of the measured queries failing for lack of cores | Full | 0.047, and 0.066 at 2 GiB behind | 1.01 | 14 |

First reads of an account alone cost 0.008 fetches a query at full scale, and 0.004 at an eighth. The rest probably comes from replicas that the scheduler stalled
for over 5 ms, whose keys then went to a cold successor. That trades fetches for latency, and was not measured by itself.

Four replicas with 10,000 queries a second from 1,000 sessions, and one fault for 4 s, before the fix above. With no fault, p99 was 43 to 126 ms in these runs.

| Fault | Home replica | Key |
|---|---|---|
| A replica is paused | p99 374 ms, none fail | p99 91 ms, none fail |
| A replica is isolated, so it lags behind the tokens | p99 1,000 ms, 8,260 fail | p99 77 ms, 2 fail |
| A replica is killed | p99 46 ms, none fail | p99 58 ms, none fail |

`cargo run --release -p porthold-routing --example ownership_cost` times the routing itself:

| Replicas | `find_owner` | A client's whole choice |
|---|---|---|
| 8 | 41 ns | 101 ns |
| 40 | 120 ns | 236 ns |
| 200 | 426 ns | 1,001 ns |

## Routing each step

A query with no key can send each step to the owner of its first page, with `AT` and the LSN of its first step. A step on a hot page stays on the query's replica, which has already replayed that LSN.
Three pairs of runs each, the two of a pair at the same time:

| Workload | Routing | Fetches a query | Replica's CPU, us a query | Client's CPU |
|---|---|---|---|---|
| `scattered-steps` at a quarter of its size and rates | Random replica | 6.7 to 7.1 | 212 to 224 | 72 to 76 |
| | Each step | 0.20 to 0.28 | 133 to 134 | 95 to 99 |
| Uniform `payments` queries over 390 million pages, 4 replicas of 128 MiB | Home replica | 5.8 to 5.9 | 115 to 145 | 34 to 45 |
| | Each step | 5.6 to 5.8 | 117 to 146 | 43 to 54 |
| The same over 10,000 pages, which fit in each cache | Home replica | 0 | 59 to 79 | 43 to 58 |
| | Each step | 0.06 to 0.09 | 63 to 84 | 47 to 63 |

It cuts fetches by a factor of 25 where the fleet's memory holds the data and one cache does not. Elsewhere it loses. With uniform reads the client needs 22 to 25% more CPU. Where everything fits,
a replica has only its own pages cached, so each stall of another costs fetches, and p99 was higher in all three pairs. So it was not made the default. A step whose pages are
scattered is not split among their owners, and gains only for its first page.

## The default for a query with no key

Neither fixed choice wins everywhere, so each client now measures both (bd139ce1).

| Signal | Why not, or why |
|---|---|
| A flag in each reply that a peer supplied the page | It changes the protocol, and says nothing of what the owner costs: it may lag, or be further away |
| The replicas' hit ratios | Routing changes them, so the choice would oscillate |
| The latency of random trials | Chosen. One read in 32 goes to either target, and the geometric means of 64 each are compared. It measures the goal itself |

Only the last was built. With `peer_reads = false` the trials find no gain, since an owner has its pages only once the reads go there, so `route_each_step` remains.
A fleet that starts cold routes each step even if its data would fit in every cache, until the trials have warmed those caches. That was not measured.

Keyless reads are hedged too, first after 25 ms and not 5: away from its owner a read often waits for a fetch, and a quiet connection cannot tell that from a pause.

## Deliberate breaks

| Break | `chaos-affinity`, 20 s, broken in the library | Simulation, broken in its routed client |
|---|---|---|
| The first step drops the session's token | 1,827 session regressions | Seed 5 fails P3 |
| A step that moves to another replica reads at that one's newest LSN | 190 wrong reads | Seed 6 fails P1 |

The simulation runs the real router, but not the library's hedging, which needs sockets. No seed has an answer that is 100 ms old, so only the router's own tests cover that rule.

## One run on an idle machine

`porthold bench fleet-cache --set affinity=true`, on commit 93c003ab and a 32-vCPU Intel Xeon with 0.02 cores of steal time, was valid and had no violation.
It made 0.008 fetches a query, which is the calculated cost of first reads alone, so the excess in the earlier runs came with the machine's load. The busiest replica had
1.00 times the mean load. At 120,000 queries/s beside 30,000 commits/s, query p99 was 1.0 ms and nothing failed. It did not alternate with affinity off, and had no lag.
