# A miss keeps its priority and deadline while it shares a load

## Problem

Concurrent misses on a page share one load, which runs with the options of the miss that started it. A commit's
read that found a prefetch of its page waited at the prefetch's priority. Prefetches may use half of the cache's
slots, so on a busy primary the prefetch stayed queued and the commit timed out while slots were free.

The same fault appears wherever a priority or a deadline has an effect. These are the tests of
`crates/porthold-cache/tests/cache/fetch_sharing.rs`, and what each did on 23d1ca3:

| The shared load | Result on 23d1ca3 |
|---|---|
| A prefetch, queued in the cache | The commit timed out |
| A read, queued in the cache | The commit timed out |
| Of lower priority, queued at the page service | All 100 waiters timed out |
| Of lower priority, with its log read queued at the log service | The waiter timed out |
| Has a timeout of 600 ms, and fetches take 700 ms | A waiter with 1,000 ms timed out, since it began its own fetch at 600 ms |
| A prefetch that the service refuses, with 100 waiters | 101 fetches, since each waiter retried alone. Now 2 |
| Times out before its 100 waiters do | 101 fetches. Now 2 |
| Refused at the waiters' own priority, with 1,000 waiters | 1,032 fetches to a service that was refusing. Now 33: one and the retry budget |
| One waiter times out | Its retry replaced the live load in the table and then removed it, so the next miss fetched again |

## Options

Only the third was built. The other two were rejected from their design.

1. **Promote the load in place.** It needs a mutable priority in the admission queues, a new message to both
   services, and a promotion method in the `PageService` and `LogIndex` traits, which users implement. A deadline
   that has been sent still could not be extended.
2. **Never join a load of lower priority.** Every read that catches up with readahead, and every `PAGE.READ` right
   after its `PAGE.PREFETCH`, would fetch its pages twice.
3. **Join it only while it is on time.** A miss waits for a weaker load until that load has taken twice the
   average fetch latency, or for an eighth of its own timeout if that is sooner. Then it starts a load with its own
   options, which later misses join. The rule needs no knowledge of where the load is delayed.

A load is weaker if its priority is lower, or if its timeout is under 7/8 of the waiter's. It compares timeouts
and not deadlines. Nearly every waiter has a later deadline than the load that it finds, so comparing deadlines
would start a new fetch every few milliseconds for each popular page while the service is paused. When an older
load times out, its waiters share one new load.

The cost: a commit that finds a delayed prefetch loses up to two fetch latencies, and the abandoned load may still
fetch its page.

## Measurement

One replica with `--fetch-delay 1ms..5ms --cache-size 128MiB`, and one client connection. The builds ran alternately
on a 32-vCPU VM with a load average of 10 to 15. The new build also has the change of `waiting-memory.md`.

| Workload | Fetches, both builds | 23d1ca3 | New |
|---|---|---|---|
| A scan of 10,000 pages, one at a time | 10,256 | 0.89, 1.20, 1.11 s | 1.05, 0.88, 1.00 s |
| 100 times: prefetch 200 pages and read them at once | 20,000 | 0.73, 0.75, 0.73 s | 0.76, 0.77, 0.73 s |
| 40,000 reads of 5 random pages, 100 in flight: CPU for each fetch | 199,990 | 15.2, 15.8, 13.7 us | 15.1, 13.9, 13.3 us |
| 30 reads of 4,096 random pages | 122,871 | 2.12, 2.06, 2.24 s | 2.01, 2.21, 1.84 s |

No run fetched a page twice because of the rule.
