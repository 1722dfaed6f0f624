# The fetch path

## The problem

A replica on 4 cores makes about 50,000 fetches a second beside 200,000 client requests, so each
microsecond of the client's CPU for a fetch is 5% of a core. The service must also stay out of the
latency: the aim was under 200 us at p99 above the injected delay.

Figures are from the `page_load` example on a 32-core AMD EPYC VM that other builds and tests shared
(load average 8 to 33). They are single runs unless a range is given. Tails moved by a factor of two
between identical runs, so only CPU figures and large effects mean much.

## One protocol for two services

A fetch and a per-page log read both name a page and an LSN interval, wait for an LSN, and return an
interval and bytes. So `page_reads` has one wire format with an opaque payload, and no generics. The
log service got batching, deadlines, failover and hedging from it.

## The client's CPU

The floor is three copies of 8 KiB (socket, gRPC buffer, cache frame) and a checksum, about 1 to 3 us.
The client has no timer, channel or task for each request: one slab entry and one boxed future.

With one task spawned for each fetch from another thread, at 50,000 a second:

| Change, each by itself | Client CPU a fetch | Two nodes, cores |
|---|---|---|
| None: 4 workers, delay ticks of 100 us, every request sent at once | 36.0 us | 2.94 |
| A busy stream sends once in 200 us | 32.7 us | 2.78 |
| Delay ticks of 200 us | 34.0 us | 2.46 |
| mimalloc | 36.4 us | 2.82 |
| 1 worker | 16.9 us | 2.68 |

Both 200 us changes were kept: together they gave 32.7 us and 2.32 cores, or 15.2 us on 1 worker. Ticks
of 400 us saved a further 0.4 core on the nodes, but add up to twice the latency.

The cost is waking threads, not the code. On 1 worker a fetch takes 75 us at 5,000 a second, 14 us at
50,000, and 5 to 6 us at saturation, near 180,000 a second. Idle workers double it. In a real replica at
30,000 queries a second, whose workers are seldom idle, the client's own code was 2.6% of the profile,
gRPC 2.8%, its writes 4.7% and its timers 0.7%. Its reads, copies and allocations could not be told
apart from the client port's.

What did not work:

- **A thread of its own for the client.** With 2 shards and 4 workers, three alternating runs: 30 to
  32 us a fetch at 50,000 a second, against 32 to 41. But at 200,000 a second it fell behind in two
  runs of three, and the shared runtime in none. Not kept. It was not tried inside a real replica.
- **mimalloc.** No gain in CPU, and p99 over 40 ms in four runs of six, against none of six for glibc.
  The cause was not found.
- **Reno instead of BBR,** suspecting pacing on loopback. No difference in three alternating runs.

## Latency: the aim was missed

With a constant 1 ms delay at 5,000 fetches a second, p50 was 1.34 to 1.49 ms, and the best p99 was
1.69 ms. So the path added 340 us or more at p50, and 690 us at p99. About 100 us of that is a constant
delay rounding up to a tick, which a range does not suffer: it rounds to the nearest. Most of the rest is
probably four wakeups of idle threads, the load generator's among them; a loopback round trip alone is
85 us here. The timerfd fires 50 to 80 us late at p50. With 1 to 5 ms, whose own p99 is 4.96 ms, p99 was
5.39 ms at 2,000 fetches a second, and 5.8 to 5.95 ms at 50,000.

## Collapse past saturation

At 200,000 fetches a second the first version served 19,000. There were two causes.

1. Requests queued in HTTP/2 buffers, where the node could not see their age, and were served after
   their deadlines. A session now reads requests eagerly, and refuses old ones from a long backlog.
2. The client kept each request's next check in a binary heap and rechecked overdue ones every few
   milliseconds. With 30,000 waiting, `pop` and the checks were 28% of its profile. Checks are now
   grouped by tick, and their interval doubles.

The same load then gave 167,000 to 191,000 a second on one shard and one worker. The two fixes were not
measured apart. With 2 shards and 4 workers, three runs served all 200,000 at p99 7 to 9.4 ms, but two
others fell behind and stayed there, serving 67,000 and 119,000. The client's connection tasks were not
reading fast enough. The bound on a client's requests was halved afterwards, to 16,384 for a shard, and
that was not measured again. A compute's own limit on fetches in flight is lower still.

## A slow or paused copy

Choosing the copy with the fewest unanswered requests handles a pause almost alone: the paused copy's
count never falls, so it gets only the requests that were needed to pass the other's. Those are hedged.
It does not handle a copy that is merely slow, which would keep a share of the requests well above the
hedge budget. So three late replies mark a copy as slow.

| 50,000 fetches a second, 1 to 5 ms, two phases each | p99 | p99.9 | Worst | Hedges |
|---|---|---|---|---|
| Healthy | 5.8 to 6.0 ms | 7.2 to 8.1 ms | 10.7 ms | 0.1% |
| One copy stalled for half of the phase (`--isolate`) | 5.8 to 6.9 ms | 8.7 to 11.7 ms | 17.2 ms | 0.1% |

No fetch failed. A progress report can be 100 ms old, so routing to the highest applied LSN would stick
to whichever copy answered last. A copy counts as behind only if it is below what the group had 100 to
200 ms ago.

## Overload

With `--rate-limit 20000 --rates 18000,60000,18000`: at three times capacity, 20,149 fetches a second were
served at p99 15.6 ms, and the slowest refusal took 2.6 ms. After the load dropped, 141 more were refused.
Prefetch may take only the upper half of the token bucket. With strict priority alone it would empty the
bucket, and every demand read would wait for the next refill.

## Deliberate breaks

| Break | Caught by |
|---|---|
| Collection drops the newest version below the horizon, folds past it, or ignores a discard | `serves_every_retained_version_of_the_model` |
| A run's checkpoint is skipped, or a memtable's is used one LSN early | The same, and `reads_a_hot_page_from_one_small_block` |
| A block's checksum is not checked | `never_serves_a_run_with_any_byte_changed` |
| A waiter wakes before its LSN is applied | `waits_for_a_record_that_starts_at_the_applied_lsn_and_delays_no_other_read` |
| A reply's id or checksum is not checked | `never_returns_a_late_duplicate_or_damaged_reply` |

The id break first survived, because the late reply named another page and that check caught it. The test
now uses the same page. A test in virtual time also found a real fault: a request that both copies failed
got a third attempt outside the retry budget.
