# Dense extents

## The problem

From 5 s after each restart of `restarts-under-lag`, under 1% of queries may take over 10 ms. On fa517c0, 17 to 31% did on 16 cores. Twelve cold replicas with no
fault at all had 8 to 10% on 30 cores, in their sixth to tenth second. So neither the lag nor the restart was the cause.

A payments query reads one of 16,000 leaves and then an account. Two dependent misses take up to 10 ms before any overhead, and with about 1.3 ms of it a
fifth to a quarter of such queries are late. At 1,500 queries/s a leaf is read every 30 s, so 26% of the queries in those seconds missed twice. No
achievable overhead meets the goal with that share: the leaves have to be cached. A hot list does not help when every compute is cold, and a peer that has run
for 10 s has few leaves itself.

## The design

The leaves are adjacent, so their misses fall into 32 extents of 512 pages, while the accounts' misses spread over 750,000. The cache prefetches an extent once 8 separate
reads have missed in it while a sixteenth of the capacity was loaded. At that rate, a quarter of its pages will be read before they are evicted. The idea is that of
InnoDB's random read-ahead.

## Variants

`cargo run --release -p dense-extents` in `experiments/` runs the detector with the product's eviction policy. The table has the share of queries with two dependent misses,
and the fetches a query, with 61,440 frames (512 MiB). The periods are queries 7,501 to 15,000, 15,001 to 45,000, and 200,001 to 1.5 million.

| Variant | Cold | First evictions | Steady | Steady, 15,360 frames |
|---|---|---|---|---|
| None | 25.8%, 2.00 | 17.2%, 1.74 | 1.3%, 1.28 | 19.2%, 1.82 |
| Credit earned by isolated misses, a quarter of a page each | 0.3%, 1.74 | 1.0%, 1.97 | 0.1%, 1.28 | 14.2%, 2.36 |
| The same, inserting the pages as reused | 0.3%, 1.74 | 1.0%, 1.97 | 0.1%, 1.28 | 14.0%, 2.36 |
| A fixed total | 0.3%, 1.74 | 1.0%, 1.97 | 0.1%, 1.28 | 19.1%, 1.82 |
| **And marking the extent's resident pages as read** | 0.3%, 1.74 | 0.4%, 1.89 | 0.1%, 1.28 | 19.1%, 1.82 |

- **Credit lost.** Where the leaves do not fit, it added 30% to the fetches for ever. Where they fit, the eviction policy keeps them once it has learned to favor frequency. My first model was
  plain LRU, which made continuous reloading look necessary.
- **Reloading is needed.** A new cache evicts as LRU does, and about half of the leaves are unread after one turnover. Under LRU, detecting an extent again by 8 misses left 3.0% in the second period, and reloading after 2 left 1.0%.
  At first a reload needed a quarter of the extent to be still resident. A prewarmed cache is full at once, and evicts the leaves before that many are read, so that test went.
- **Ascending and repeated misses do not count.** The existing tests of scans caught both: a scan with gaps loaded the gaps, and a scan that reads each page twice slowed from 66 to 108 ms.
  Misses count by groups of 8 pages, since the root and 16 inner pages made their extent dense in the first milliseconds of every start.

| Other workloads, not tuned on | Without, cold | With | Steady fetches |
|---|---|---|---|
| Zipf 0.99; 1.25 | 35.8%; 13.7% | 0.3%; 0.1% | Unchanged |
| 4,000 leaves; 64,000, which do not fit | 11.6%; 34.7% | 0.1%; 24.3% | Unchanged |
| Uniform reads of 2 to 64 times the capacity | | Up to the fixed total in useless fetches | Up to 3.3% more, until that total is spent |

## The mass restart found a defect in routing

With the first version, a shortened `mass-restart` (512 MiB of lag, one run each) had a p99 of 252 ms from 5 s on, against 52 ms without it, and 8,238 failed queries against 4,783.
Few prefetches were served: a busy page node holds them, for up to their timeout. The compute counted that wait as the node's latency, called the node slow, and sent every demand
read to the other copy. Prewarm had the same effect.

In the routing simulation, at 90% utilization, demand reads took 3.6 ms at p50 and 27 ms at p99 alone, 9.0 and 73 ms beside prefetches, and 4.2 and 23 ms once prefetches no longer
count toward an endpoint's latency. An extent also waits while fetches are late.

Forty replicas now start 1,200 to 1,800 prefetches a second while queries fail, and 10,000 afterwards. The last pair of runs failed 13,518 queries with the detector and 11,939 without,
but the host withheld 4.2 and 2.9 cores. So a cost to the mass restart is neither shown nor excluded.

## Limits

- The fixed total is for a process's life, so a cache that is cleared later may have none left.
- An index whose leaves are scattered among other pages gains nothing.
- The frames that a restart keeps count toward the total. Before they did, each warm restart [spent a whole one again](../leads/tester-rotation.md#why-restarts-raise-fetches).
