# The wait of a `LATEST` read

With `position = "latest"`, 120,000 queries/s failed through the client library on 2.8 busy cores. 512 sessions allow a mean latency of 4.3 ms at that rate.
I suspected the round trip to the log. The largest avoidable part was the wait for replay after it.

| Cause | Change |
|---|---|
| Above 4 MB/s, the log sends subscribers their records every 2 ms | A ReadIndex round releases them at once, on the leader and through its heartbeats on the followers (b91b634) |
| A round returned the log's end at its finish, which the replica was least likely to have | It returns the end at its start, as Raft's ReadIndex does (b91b634) |
| A status reply passes through several tasks, and the port's time slice ran after the first | The port's loop goes to the end of the run queue eight times before a slice (61958b5) |

Each by itself, at 120,000 queries/s on a quiet Zen 3 machine, by the method of [port-batches.md](port-batches.md), in medians of four seconds.
**These have 2,048 sessions,** so that no query waits for one.

| | p50, ms | p99, ms | Rounds a second | us a query |
|---|---|---|---|---|
| All three | 2.82 | 8.9 | 1,630 | 27.9 |
| Without the release | 3.68 | 10.2 | 1,622 | 26.2 |
| With the end at the finish | 3.21 | 9.6 | 1,629 | 27.9 |
| Without the passes through the run queue | 3.10 | 9.7 | 1,403 | 28.2 |
| All three, and time slices of 50 us | 3.16 | 9.9 | 1,607 | 28.3 |
| All three, and `max_batch_delay` of 50 us | 2.73 | 9.1 | 1,591 | 28.8 |

The wait for replay fell from 560 us to under 30. Through `resp` the passes gained nothing: p50 was 3.4 ms with them and 3.0 without.
Serving the woken connections first in a round gained nothing either.

## The goal is still missed

Full-size runs of 834a0f7 with 512 sessions, on a host where the build took 85 s instead of 62:

| | Query p99, ms | Cores stolen |
|---|---|---|
| `client`, 120,000/s | 288, with no failure | 0.46 |
| `client`, 105,000/s | 16.1, 42.3 | 0.16, 0.34 |
| `resp`, 40,000/s | 11.2, 11.5, 9.5 | 0.20, 0.27, 0.02 |

A round takes 0.6 to 0.7 ms, and passes twice through a leader that is 66% busy. A read waits for the rest of one round and all of the next, about 1 ms.
Four steps take about 2 ms, and fetches add about 1.1 ms to the mean. That is nearly all of the 4.3 ms.

Not built: a compute that asks the leader and a follower for their terms in parallel. It halves the hops, but doubles the first worker's messages, and
changes who confirms the leadership in invariant 9. I estimate a gain of 0.15 to 0.3 ms. Two rounds in flight would gain about 0.15 ms.
