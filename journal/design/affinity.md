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
