# Misses in a slab

`load-state-machine.md` replaced this design.

## Problem

Each missing page cost a boxed shared future, a future in the page client, a wake-up, and two holds each of the state
lock and of admission's lock. On a replica at 10,000 queries/s, `perf` gave 38% of the samples to user space. The largest
entries of the miss path were the allocator (1.5%), `Registration::install` (1.4%), and three layers of `poll` (3.3%).

Separately, fetches that were stuck on a paused shard took every slot, so reads of healthy shards queued until they timed out.

## Design

- A read registers up to 32 misses with one hold of the state lock. A wider read runs up to 32 such batches at once.
- A load goes to the slab if it needs one fetch: the service has applied its bound, and its tail records fit in a page. That
  includes fragments. The service's `start_fetch` passes replies to a sink, which validates them, rolls them forward and
  installs up to 8 for each hold of the lock.
- The sink copies each miss's bytes to the read's inbox, which is the read's one allocation. It wakes the read after the last
  fetch, or at once after a failure.
- Everything else is a future, as before: log reads, surviving images, waits, queueing for a slot, retries, background loads,
  and misses that join another's load. A load in the slab becomes a future at any point, and its waiters are handed that future.
  Both kinds call the same functions to plan, admit, validate, roll forward and install.
- A fetch in the slab is not cancelled with its read. It holds its slot until the service ends it, which is when the service
  stops working on it, and its page is cached. It is not retried.

| Rejected without being built | Reason |
|---|---|
| Hand images to the read, and copy there | An image keeps its whole reply frame, up to 1 MiB, for as long as the read's slowest miss waits |
| Keep results in the slab, under the state lock | A second hold of the busiest lock for each read |
| Spawn a task for each rare load | The load would depend on a runtime instead of on its waiters |
| Put joining misses in the slab | They need their own timer, for their deadline and to leave a weaker load |

### A share for each shard

A shard may always use `limit / shard_count` slots, and a freed slot goes to the waiting shard that holds the fewest. A read is
refused for its own shards' queues only. So at most about twice the limit is in flight, and with one shard nothing changes.
Stuck reads still count against the 49,152 waiting misses, which all shards share.

Two cheaper rules were rejected. Treating a shard of unknown progress as a stalled wait would refuse all but 32 reads during a
short pause that they now survive. A second pool for such shards would not free the slots taken before the silence was noticed.

## Measurement

All figures are from a 32-vCPU VM that other jobs kept at a load average of 30 to 65. The counts are exact, and the times are noisy.

| For a read of 5 missing pages | Before | Now |
|---|---|---|
| Allocations, measured with the benchmark's page service | 31 | 1 |
| Holds of the state lock, from the code | 11 | 1, and 1 for up to 8 replies |
| Holds of admission's lock, from the code | 11 | 1, and 1 for up to 8 replies |
| Wake-ups | Up to 5 | 1 |

`experiments/miss-path` has no network and never idles. With 4 threads it therefore measures mostly spinning on the state lock.
CPU ns for each miss, median and range of three alternating runs, with `--misses 200000`. Each row adds one change.

| | 1 thread, 5 pages | 4 threads, 5 pages | 4 threads, 1 page | 1 thread, 2 fragments | 4 threads, 2 fragments |
|---|---|---|---|---|---|
| Futures | 3,043 (2,146–3,308) | 13,051 (12,734–14,575) | 9,649 (9,415–11,997) | 1,277 (1,219–1,376) | 4,203 (3,856–4,436) |
| The slab | 1,528 (1,425–1,734) | 7,431 (5,866–9,926) | 9,798 (8,849–10,628) | 1,150 (1,104–1,242) | 5,390 (5,025–5,897) |
| One hold of admission's and the slab's locks for a batch | 1,515 (1,443–1,582) | 5,933 (5,835–6,441) | 9,690 (8,248–11,490) | 1,136 (1,090–1,234) | 5,639 (5,363–5,729) |
| No lock to admit a read while nothing queues | 1,794 (1,723–1,903) | 5,624 (5,416–7,808) | 8,920 (8,619–9,744) | 1,179 (916–1,202) | 3,907 (3,241–5,695) |
| Prefetching the history for a batch | 1,389 (1,375–1,999) | 5,714 (5,667–6,987) | 7,332 (6,680–10,030) | 1,137 (1,074–1,167) | 4,037 (3,590–4,429) |
| One allocation for a read's futures | 1,665 (1,616–1,690) | 4,852 (4,792–5,409) | 8,507 (6,790–9,707) | 900 (891–1,218) | 4,644 (3,557–4,906) |

Only the first step and the total are clear of the noise. The guess that removing the futures would be enough was wrong for
fragments on 4 threads: the first version was slower than the futures, with three contended locks for each fetch, and the last is
level with them. The last row is for misses outside the slab. With `--futures` on 1 thread it took them from 7.8 to 6.6 allocations.
They now cost 2,558 ns (2,443–3,286) for a page, which is as before, and 1,636 ns (1,591–1,771) for a fragment, which is 360 ns more.

Real processes: `payments` with a 256 MiB cache, 10,000 queries/s (17,400 fetches/s) and 8,000 commits/s, three alternating runs.
The figure is user CPU in ms a second, from 5 s of `perf record`. The later build also has other changes of the same day. No answer
was wrong. No run met its latency limit on this machine, and the first run of each build had failed queries.

| | Before | Now |
|---|---|---|
| Replica | 681, 686, 769 | 537, 598, 570 |
| Primary | 700, 710, 748 | 646, 697, 643 |

What remains is the state lock. In the first version on a real replica, about half of the samples in `start_misses` and in the sink
were spinning. An install holds the lock while it evicts a frame and copies 8 KiB. The next step is to copy outside the lock.

## Deliberate breaks

Each was made alone, against 500 seeds and the cache's 80 integration tests. A dash means that the seeds passed.

| Break | Simulation | Failed tests |
|---|---|---|
| The sink does not validate a reply | Wrong bytes, seed 0 | 1 |
| The sink does not roll forward | Wrong `page_lsn`, seed 0 | 2 |
| The sink serves an image that does not cover the read's LSN | Wrong `page_lsn`, seed 2 | 2 |
| The sink installs without the records replayed during the fetch | Wrong `page_lsn`, seed 0 | 5 |
| A fragment is registered as a shared load | A panic, seed 0 | 2 |
| The inbox gives every miss the first one's bytes | Wrong bytes, seed 0 | 4 |
| A failed fetch keeps its slot | A leak, seed 1 | 5 |
| A failed load stays in the table | A hang | 2, and a hang |
| Joined misses are not given the result | - | 6 |
| Joined misses are not given the retry | - | 1, and a hang |
| A failure does not wake the read | - | A hang |
| A repeated result matches the next fetch at its index | - | 1 |
| A shard has no share of its own | - | 1 |

The simulation accepts a timeout as an outcome, and its page service delivers each result once, so it cannot see the last five.
The last row is the old behavior, and is caught by `fetches_stuck_on_one_shard_delay_no_read_of_another`.

The new timing made seed 1106 reach a mistake in the checker. A restore lost no record, and before the next append a relay of the new
history confirmed the end to a compute of the old one. That answer is right in both histories, and the checker now accepts that case.

The first version passed 20,000 seeds. The last, with relays in the simulation, passed all but seed 5089, which fails on a snapshot's
staleness and not on a page. A restore cut the log back to exactly what one compute had seen. That compute kept serving `MIN` at that
LSN after it reconnected to a relay, and the checker compared it with the old history's later records. `relays-and-restores.md` has the fix.
