# One failover policy for the log's calls and streams

## The problem

The log client had its own timeouts and hedge delays, a backoff and a rebalancing timer, and the relay had a second set with penalties. Each
treated only silence or lateness as a failure, and none asked whether another node was any better. New tests showed what followed:

| Test | Before |
|---|---|
| A follower limited to 2 MB/s, with a backlog of 14 MB | 11.6 and 14.1 MB came through it |
| A follower 100 ms away, for a subscription and for id searches | Both were still on it after 60 s |
| Ten id searches with 200 ms on every link | 30 new connections |
| A 48 MiB commit to 16 members | Nine were on the log after 0.8 s |
| The three oldest of 12 members replaced | All 12 on the log |
| A page node cut off from two log nodes | No truncation there in 60 s. If wiped, it never got `TooOld` |

## Design

`Failover` runs a call on a plan of endpoints and start times. An open connection is only the first attempt of the plan, so a late reply on it
still wins. Status calls and id searches now share one batching task. `Subscription` serves log, shard and relay streams.

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| Is another source faster? | Read both for a moment | Compare heartbeat round trips: a follower on a capped link answers those at once. Switch and see: it discards a partial record, and never ends if the subscriber's own link is the limit |
| A stream's lag | The log's end, from statuses that are made anyway | Timestamps in messages, which need agreeing clocks |
| A relay's membership changes | Go on to the parents that it would have without the failed ones | Reread the cluster file, which running machines need not receive. Try every earlier member: 20,000 connections in a restart of 200 |
| Reports to an unreachable node | The sender names it, and the others repeat the report | Put reports in Raft, which a recovering node does not run yet |
| `LogService` wrappers | `LogFeed`, with the two calls that a relay serves | Make it a supertrait, which breaks every user's implementation and imports for no gain of theirs |

## What a trial costs

`cargo test -p porthold-relay --test fleet -- --nocapture 48_meb`, in virtual time: 16 members, 1 Gbit/s out of each. The limit is 2.4 s.
The model does not charge the log's link for trials on the log.

| Version | All have the commit after | Relayed copies for each child |
|---|---|---|
| Trials whenever a source is overdue | Over 5 s | 1.5 by then |
| None while a batch is arriving | Over 5 s | 1.4 |
| The same, and a relay answers statuses between chunks | 2.7 s | 1.08 |

The second row was a deadlock of the model's 16-message connection, but it showed a real fault: statuses waited behind the whole record.

`python3 benchmarks/overload --no-ideals log-link relays-replica-link`, on 4 cores of a 32-core machine at a load average of about 90. These cells cap
every log node's link, or every replica's, so no alternative is much better. Each figure is one run. The builds also differ in their fetch windows,
except for the last three rows.

| Build | Queries answered in `log-link` | Miss queries in `relays-replica-link` |
|---|---|---|
| db9227c, the old rules | 91%, 94% | 41%, 39% |
| 6a7b627: a trial is three checks, judged at each, and repeated when the lag doubles | 73% | 31% |
| No trial while overdue, as a bound | 91%, 72% | 38%, 41% |
| A trial is 200 ms, judged at its end, and repeated at eight times the lag | 88% | 29% |
| Chosen: the same, and none after a slow handshake | 84%, 89% | 32%, 31% |

`log-link` varies too much to rank the versions. With every replica's link full, trials still cost about 8 points of miss queries.
A trial of 75 ms was shorter than one 64 KiB fragment on such a link, so its result was chance.
The old relays did well here because they moved to the log without a comparison, which is also what broke the large commit.

With one slow follower, the worst second's snapshot age fell from 379 to 118 ms for a capped link and from 317 to 129 ms for a capped CPU
(`slow-follower-*`, db9227c against 6a7b627, one run each). Neither build failed a request. Two of four later runs, of the chosen version, refused
130 and 167 commits with `OVERLOADED`, and a third refused requests before its fault. The cause was not isolated.

`cargo test -p porthold-routing --test streams -- --nocapture`, 60 virtual seconds: under 20 connections beside one slow node, and 22 to 27 with no change of
source if all three are slow, distant or stalling. The ages after a relay's failure in [relays.md](relays.md) are now 12 ms for a kill, 184 for a cut,
174 for a stall and at most 179 for a capped link. With a log that is slow for everyone, only the three roots read it.

## Wrong guesses

- **A test proxy's slow link is a slow link.** Sleeping after each 64 KiB, or a step in the delay, is 30 ms of silence, so the old client left too. Two
  tests passed on it until the proxy was smooth.
- **The loser of a subscriber's first race is slow.** It was then avoided for 5 s, so slow handshakes at a fleet's start kept it on the log for that long.
- **A writer can cancel its new connection if the old one recovers.** The leader may take the end of that newer stream for the writer's exit. This was
  seen in the code, and the writer still replaces a silent connection.

## Left

- Id searches and page sets stay on the node that answered last, even the leader. A page set in transfer is not compared with other nodes.
- A relay forwards whole records, so a large one costs its transfer time at each level.

[one-log-call.md](one-log-call.md) has the later changes: no rule for slow handshakes, and no cycle of relays.
