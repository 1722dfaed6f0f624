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

## What remained in 0.4.0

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

## A ReadIndex without gRPC or the Raft task

Beside 30,000 commits/s, multiplexed `LATEST` reads ran at under half of Valkey's rate, on 1.5 of 4 cores: the sessions waited. A prototype priced the parts.
A leader lease, which removes Raft's round, saved 380 us of a read. Releasing records at once saved 130 us. One future for a batch of reads raised an idle log's rate from 1.07 to 1.50 million/s.
Pipelined gRPC rounds gained nothing. A bare round trip takes about 110 us here, so most of Raft's round was queueing: each message passed through HTTP/2 and the Raft task,
on the thread that also takes the appends, and each heartbeat response made the library consider another append.

| Option | Decision |
|---|---|
| A lease | Rejected: a clock would decide what a read returns |
| The compute asks the leader and a follower in parallel | Not built. It saves a round trip, but the reader would confirm the leadership, and invariant 9 gives that to the leader |
| Framed connections for the status, and Raft's heartbeats as before | Not built. It keeps the 380 us |
| Every call to the log on framed connections | Not built. Writers and subscriptions rely on HTTP/2's flow control and on the keepalive below it |
| **The leader asks its followers for their terms, on framed connections of the worker that has the request** | Built (f6eb424f) |
| The reply carries the records up to its end | Not built. It would end the wait for replay, but puts the subscribers' bytes on the leader's link |

It is still ReadIndex. The leader takes its commit position, and then a majority names its term. A node publishes a higher term before it sends any message in it,
so a later leader cannot have been elected before the request arrived. Three details were not obvious:

- The end comes from the entry table, and not from the published view. A subscriber on the leader can read a commit from the table first, and a session could carry that LSN to another replica.
- A recovering follower has a term from its manifest, which an old disk makes too low. It names none.
- The request carries no observation. So a reply counts only for the process, term and epoch of a status, in which the leader has checked the compute's history. Anything unusual selects a status, which keeps every rule about forwarding, restores and lost records in one place.

Each of these mutations fails a test in `log_end.rs` of `porthold-log` or `porthold-compute`: ignoring the followers' answers, accepting a higher term, answering during recovery,
accepting another leadership, and leaving a group open after its request. The last also fails the port's test of tagged reads.

Records used to be released by ReadIndex heartbeats, to every subscriber. Those heartbeats are gone, so a subscriber now signals demand by itself.
That also serves `MIN` reads with a new token, and passes through relays.

Each part by itself, with temporary switches in one binary. `cargo bench --bench valkey -- --commits-per-second 30000 --depths --duration 800ms`, which is 16 connections with 32 reads each,
on 4 cores of a quiet 32-vCPU AMD EPYC machine. Thousands of reads a second, in nine runs for the first rows and three for the others.

| | Untagged | Tagged | Busy cores |
|---|---|---|---|
| Valkey | 924 to 1,203 | | 3.2 to 3.9 |
| `MIN` | 2,390 to 2,842 | | 3.8 to 4.0 |
| **`LATEST`, as built** | **775 to 930** | **835 to 926** | 2.6 to 2.8 |
| With statuses over gRPC | 409 to 438 | 425 to 436 | 1.5 |
| With no signal of demand | 269 to 278 | 269 to 283 | 1.0 |
| With a future for each tagged read (before 7d263437) | 843 to 879 | 790 to 803 | 2.9 tagged |
| With one connection for all four workers | 738 to 767 | 733 to 769 | 2.1 |
| With one request in flight | 723 to 756 | 744 to 781 | 2.5 |
| With four in flight | 824 to 870 | 869 to 892 | 2.6 |

The rate doubled, and the median is 0.85 of Valkey's, so that goal is missed. A batch takes 0.6 ms, of which the three round trips (client, leader, follower) are about 0.33.
The replica has a third of its time left. What remains to try is a request that leaves before the event loop's time slice ends, and records in the reply.

After these runs the leader was changed to ask one follower, and the other only after 1 ms. In the main job a log node has one worker, which appends keep busy. In one pair of overloaded runs on a busy machine,
that worker took 0.37 core instead of 0.46 on the leader, and 0.19 to 0.22 instead of 0.24 to 0.27 on the followers, at about 112,000 queries/s. The gain in latency was not measured.

Pinned workers now [poll between rounds](serving-path-packets.md). In that comparison only the replica is pinned. Three runs of 08cc4ff1 on a busy Zen 4 machine, under `chrt -r`, had 924 to 1,079 untagged and 845 to 1,065 tagged, against
508 to 696 for Valkey. Valkey is much slower there than on the quiet machine, so this does not replace the table.

## The main job at 170,000 queries/s and more

A trace of the sockets' sends and receives, on a busy Zen 4 machine under `chrt -r`, gives the means of a round. Tracing inflates them.

| Part | us |
|---|---|
| From the replica's send to its receive | 345 |
| Of that, from the leader's receive to its reply | 175 |
| Of that, from the leader's send to the follower's answer | 112 |
| Of that, in the follower | 8 |

So a round mostly waits for two busy workers to poll their sockets. The leader's one worker sends 43,000 packets a second. A sixth of the groups then wait for replay.
512 sessions allow a mean of 2.9 ms at 175,000 queries/s. Fetches take about 0.75 ms of that and the log's end about 0.55, which leaves 0.4 ms for each step. So the length of a step matters more than with `MIN`.

[`latest-knobs.diff`](../../experiments/serving-path/latest-knobs.diff) rotates variants within a run of `sweep.py`. The Zen 3 machine ran nothing else, but its host withheld 1.1 to 1.5 cores, which decided the p99. Each figure is the median second's p50 in ms, beside that of the unchanged code in the same run.

| Variant | Zen 3, 180,000/s | Zen 4 |
|---|---|---|
| **A batch is not held once it has 16 requests** (f06176fa, only for a batch with a `LATEST` read) | 2.29 against 2.68, with polling from batches of 4 | 1.75, 1.56 and 1.70 against 1.90, 1.85 and 1.85, at 170,000, 190,000 and 210,000/s |
| Every hold ends after 100 us | 2.03 against 2.50, with the same polling. It sends 44% more packets | |
| Both ends poll from batches of 4 | 2.66 against 2.68, and 4.08 against 2.50 | |
| With that, the time slice ends after a `LATEST` read, and four rounds are in flight | 2.60 against 2.68 | |
| One round in flight; time slices of 80 us; no hold of the replies of misses | 2.56, 2.74 and 2.59 against 2.50 | |

The first sends 14 to 24% more packets, so **it costs capacity where the processor binds**. Three alternating pairs of overloaded runs on Zen 4 served 222,000 to 223,000 queries/s with it, and 226,000 to 234,000 without.
In an earlier run, on a busier machine, it served 214,000 against 205,000. I kept it because the goal is a latency below saturation. Its effect on the p99 is not measured.
Without `LATEST`, a limit of 24 requests and shorter holds gained nothing.

What stands in the way is the number of busy workers that a round passes: the replica's twice, and the leader's twice. A thread of the leader for these requests alone would save about 0.15 ms, and needs a core.
