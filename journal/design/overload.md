# Admission control in the cache

## Problem

When demand exceeds the page service's capacity, the excess must be refused early, the accepted fetches
must be useful, and a read that waits for a lagging service must delay no other.

## Design

- **Whole reads.** At three times capacity, refusing fetches one by one would let a five-page read
  succeed once in 243 tries, and waste the rest. A read is admitted or refused before its first fetch.
- **An adaptive limit.** It shrinks by a fifth when the service refuses a fetch, once for each round
  trip, and grows while it binds. A read is refused if its expected queueing exceeds 10 ms under
  overload, or 250 ms otherwise, so that a burst on a healthy service is not refused.
- **Waits take no slot.** Replies on a connection are in order, so waiters would soon hold every client
  connection. If no wait has finished quickly for 50 ms, only 32 may wait and the rest are refused.

## What went wrong

- After a spell of refusals the limit stayed at its minimum of 4, since only successes at the limit
  raised it. A test's next burst of 500 reads was partly refused a second later. A lull now restores it.
- With no refusals the limit grew to 8,192 while the primary itself was the bottleneck, which only
  lengthened the queue. It now stops growing at a mean latency of 50 ms. In one run each of an otherwise
  collapsed primary, this change together with the others of its branch moved acknowledged commits from 0
  to 8,830 a second, so its own gain is not known. The cause of the collapse is in `main-job.md`.

## Queues of 4 and 3 ms

`porthold bench overload` on a 32-vCPU VM, one run each, with the overload shortened to 6 s in the middle four rows. Times
are p99 in ms. Every row used 98 to 101% of the capacity.

| Change | Refusal | Admitted query | Hits before | Hits during |
|---|---|---|---|---|
| None: 10 ms of queue at the service, and 10 in the cache | 85 | 164 | 5.2 | 75 |
| A thread for each core | 36 | 95 | 3.5 | 21 |
| And pinned, 2 cores for each replica | 73 | 157 | 0.6 | 7.4 |
| And queues of 4 and 3 ms | 15 | 31 | 0.7 | 3.7 |
| The short queues unpinned, with fewer threads | 17 | 33 | 3.9 | 10.8 |
| Pinned, short queues, the whole scenario (ships) | 13 | 29 | 0.8 | 3.0 |

The limit shrinks only on a refusal, so under overload the service's queue is always full. Commits take 45% of the
capacity, so 10 ms of queue was 18 ms for a read. The token bucket's 20 ms of burst keeps the service busy without it.
Commits alone may still queue 30 ms, since a primary sends hundreds of fetches at once after a stall.

Hits still rise, to 8 ms in the first second and 1 to 2 ms after it. The replicas then use 88% of their two cores. The same
14,000 queries/s with no overload, nearly all hits, give 1.1 ms.

## Reads that share a wait

With `roll_forward = false`, `mass-restart` refused reads after 931 ms at p99, from 5 s after the restart on. The limit of
32 waits counted fetches, and any number of reads could join one fetch of a popular page, time out with it, and only then
be refused. Each joined read now counts as a wait, and refusals take 6 ms (2 ms for commits, from 899).
