# Keeping subscribers off a congested log

## Problem

With 40 replicas and 32 page nodes on separate machines, the log's nodes send 23, 22 and 32 MB/s at 30,000 commits/s. With each link capped
at 100 Mbit/s, fa517c0 completed **15%** of the commits, changed its leader and failed 24% of the queries. The overload matrix, with five subscribers,
completes 47% under a like cap.

The nodes' gauges showed why. One second into the cap, ten page nodes were on the leader. After three, the three subscriptions to every record had
become 19. Each trial was right by its own measure: TCP gives a new connection its share of a full link, and the leader has the fewest connections.
The cap drops packets beyond a queue of about 50 ms, so handshakes stayed fast, and BBR kept sending: a third of a follower's bytes were lost.

The leader sends the log twice, which allows 55% of the commits. The followers send it five times, which allows 45%, and the one with two relays 37%.

## Options

The same 76 nodes, but with one core for each replica and page node and 100 queries/s on each replica, without LTO. Each figure is one cap of 15 s on a new database.

| Variant | Commits in time, % | Failed queries, % | Most page nodes on the leader |
|---|---|---|---|
| Unchanged | 34 | 3 | 14 |
| A: a follower that is behind the quorum keeps its subscribers while it advances | 23 | 1 | 19 |
| B: while appends queue, no trial on the leader, and none on the log from a relay | 37 | 8 | 11 |
| A, C: a connection to the leader waits 1 s; and no trial on the log from a relay | 44, 41 | 6, 3 | 9, 12 |
| A, B, C | 46 | 22 | 0 |
| A, B, C, and no trial on a follower either | 46, 45, 41 | 10, 4, 26 | 0 |
| The same without A | 45, 46 | 19, 7 | 0, 1 |
| With A, and commits do not slow down for subscribers | 54 | **69** | 1 |

**Chosen: B and C.** B alone fails because a lagging follower ends its subscriptions, and the leader wins a third of the races that follow.
I expected A to remove that cause, and it gained nothing. Trials between followers stay, since they are what leaves one slow follower.
The last row starves one follower, and its snapshots age without bound.

The signal is the leader's own: an append that takes over 100 ms from arrival to commit. It travels in status replies. Two designs were
rejected by reasoning. A leader that refuses subscriptions would starve a client that reaches no follower. A client's own round trip to the leader
cannot tell a distant log from a queue of 50 ms.

## At full size

| Build | Commits in time at 100 Mbit/s, % | At 128 Mbit/s |
|---|---|---|
| fa517c0 | 15 | Not run |
| B and C | 35 | 55 |
| And a subscriber leaves a congested leader after 1 s (9d4ee02) | 42, 39 | 54, 55 |

In the second row one relay reached the leader while a follower was behind the quorum. It stayed, since no follower can win a trial against it.
The first version of the last rule dropped the batch that it had just received, so a batch of over 1 s never arrived.

## Left

At 100 Mbit/s the target of 45% is missed, and equals the followers' limit. Only the variant that lets snapshots age without bound exceeds it.
At either cap snapshots become up to 4.4 s old, and a lagging follower's page nodes reconnect about 100 times a second.

A log whose appends always take over 100 ms counts as congested. Children then leave three relays that all lag only if those also refuse connections.
