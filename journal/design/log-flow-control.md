# Commits slow down before a log node's link starves its subscribers

All runs are on a 32-core VM at a load average of 50 to 150, mostly with an unoptimized build. TCP used BBR.

## Problem

The leader sends the log twice, and a follower once for each subscriber. So a capped link can carry the appends and not the subscriptions, and replicas
[go stale without bound](../bugs/log-service/capped-log-starves-replicas.md). Two scripts cap each log node at 1 MB/s, with eight subscribers:

| Script | Load | The links allow |
|---|---|---|
| `capped_log_starves_replicas` | 800 kB/s of 8 kB commits | 250 kB/s from the two followers |
| `capped_follower_starves_replicas` | Commits of 512 KiB, one at a time | 125 kB/s from one follower. One commit takes 4.4 s of the 5 s of `max_staleness` |

Yielding to any subscriber that lags would let one slow replica slow every commit. A node must tell its own full link from a subscriber's.

## Signals

| Option | Verdict |
|---|---|
| The position that the node has sent | HTTP/2 and the socket hide about 700 KB, which is over 5 s here. So subscribers report what has arrived |
| The positions in status requests | Page nodes send none, and they move only by whole batches |
| All subscribers lag | Also true if every replica's link is slow, and a page node that is held back lags on purpose. So a report says whether its sender was waiting for the network |
| The kernel's round trip of each socket | Delayed acknowledgements add 40 ms on the quiet connections |
| **The round trip of Raft's heartbeats, and two starving subscribers** | Chosen. Heartbeats share the node's link and no subscriber's |

A window above the slowest subscriber's position was rejected: a page node that is 10 GiB behind would stop commits until it had caught up. The limit is a rate.

## Steps

Each row adds to those above it. The figures are runs that passed.

| Version | `capped_log` | `capped_follower` |
|---|---|---|
| The limit is the second slowest subscriber's rate, and ends after 1.5 s | 0 of 4 | 0 of 4 |
| It is the mean rate of all, grows fast only while there is no queue, and batches have 64 KiB instead of 512 | 1 of 1 | 0 of 1 |
| A silent source is kept if it resumes before its replacement, and fragments have 32 KiB instead of 64 | | 0 of 6, but later |
| A large append waits until the link has no queue | | 3 of 6 |
| A stale `MIN` read checks the ends that replay has reached | | 6 of 8 |
| It is answered as soon as the compute is fresh | 2 of 3 | 7 of 8 |
| A large append waits until the limit has grown instead | 5 of 6 | 12 of 12 |
| After two subscribers have starved, one is enough for 15 s | **12 of 12** | **12 of 12** |

The last version commits 161 to 184 kB/s in the first script, and 47 to 72 kB/s in the second, where one commit in flight leaves the link idle during replication and the checks.

## Wrong guesses

- **A starving subscriber's rate is the link's share.** BBR gave one connection 5 kB/s and another 450. The last two to receive a commit have half of the link each, so the limit rose just when it had to hold.
- **A limit can simply expire.** The primary's queue then left at the leader's full rate, and the backlog was 6 s before the next limit.
- **Stale replicas lacked records.** Several had them. Freshness was extended only at the end of a status round, which takes up to 2 s on such a link, and a read that found the compute stale then waited for the newest commit.
- **One starving subscriber is its own problem.** BBR took the cap for a policer, and held one connection at 168 kB/s for 7 s while the others kept up with 250.

## Left

- A link with fair queueing, or a policer, does not delay heartbeats, so it is not detected. The bytes of each socket in the local queue would show the first.
- Two subscribers on slow links of their own slow commits if something else fills the node's link at the same time.
- With commits of 512 KiB on this link, a replica can still be stale for a moment. Serving computes before page nodes would gain a quarter of the time.
