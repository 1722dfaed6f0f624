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
