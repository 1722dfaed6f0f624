# Relaying the log

Every replica subscribed to the log, so a log node sent 270 MB/s to 40 replicas, and would send 840 MB/s to 200. Each replica also
asked the leader for its status, once for each round trip while it served `LATEST`.

All real-time figures here are from one 32-core machine that other builds and tests kept at a load average of 50 to 90. Counts and
virtual-time figures are exact. Nothing here was run on separate machines.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where | A wrapper of `LogService`, polled by replay. A leaf has no extra task | A feed task with its own queue: replay and the feed share a thread, so it would stall with replay anyway |
| Port | The admin port, by the first byte. Its thread is nearly idle, so the four encrypted copies cost no worker | The client port: its event loops do their own TLS, and cannot hand a connection over |
| Detecting a bad relay | The log's end of 75 ms ago has not arrived | Heartbeats, which a slow relay or one below a stalled relay still sends |
| Replacement | Two fallbacks one level up, below the other roots | The log: a lost root of 200 replicas would send it 66 subscribers. The grandparent: it shares the failure half of the time |
| Status | Through the tree, pipelined, one request a millisecond | One outstanding request on each hop, which can double the latency at each level |

The rejected options were reasoned about, not built.

## What failures cost

`cargo test -p porthold-relay --test fleet -- --nocapture`: 70 members, 2 ms round trips, virtual time. The greatest age of any record at
any other member, over relays of three levels and seven phases. At most one more member ever read the log.

| Fault | Age |
|---|---|
| Killed | 12 ms |
| Cut off | 184 ms |
| Replay stalled | 194 ms |
| Link capped at about 80%, 20% and 2.5% of four children's demand | 113, 186 and 208 ms |

## Status

`examples/light_subscribers.rs` in `porthold-compute-node`, a development build, on loopback. Every subscriber reads the status in a loop, and the log is idle.

| Subscribers | Route | Leader's cores | Leader's packets/s | Reads/s | p50 |
|---|---|---|---|---|---|
| 200 | Direct | 1.52, 1.36 | 65,000, 58,000 | 28,000, 24,000 | 6.3, 8.1 ms |
| 200 | Tree | 0.52, 0.45 | 10,900, 9,300 | 17,000, 16,000 | 10.8, 11.5 ms |
| 1,000 | Direct | 1.38, 1.85 | 65,000, 80,000 | 26,000, 39,000 | 33, 24 ms |
| 1,000 | Tree | 1.10, 0.99 | 50,000, 36,000 | 7,700, 13,000 | 108, 61 ms |

The first of each pair had a fixed hedge delay. The leader has two workers, so direct reads nearly saturate it at 200 already. The tree costs
latency. At 1,000 the one process that holds every subscriber is short of CPU, so many requests are hedged: that row shows an overloaded tree.

In virtual time, with no limit on CPU, 200 members make 30,000 reads a second and 1,000 make 112,000. The roots make 8,300 and 9,100 calls to
their log clients, which combine them into one request in flight each. Records are 12 and 13 ms old at most.

## What limits it at 1,000

- The tree has five levels, and the sixth starts at 1,024. Each adds a round trip to `LATEST`, and 10 ms to the detection of a stall.
- If the tree is slower than the hedge delay, each replica's check of its parent asks the leader, about seven times a second.
- Start-up is not relayed. After a mass restart each replica opens connections to the log nodes for its first status, its page sets and its
  per-page reads. That load, and the page service's, still grow with the fleet.
- Replicas that start long before their parents read the log until those are up. Of 100 started from the leaves, all but the roots had left it a second after the last start.

## Replay's CPU time

CPU time of the whole process (`schedstat`) for each applied commit, on a replica with 10 queries a second, release builds.

| Build | us a commit | At commits/s |
|---|---|---|
| The released commit, direct | 7.9, 5.4, 7.0, 6.5 | 13,000 to 16,000, all that its primary reached |
| With relays, direct | 3.5, 2.6, 2.7, 2.9, 3.4, and 5.9 at 13,000/s | 26,000 to 31,000 |
| The same, with batches of up to 2 ms from the log | 2.7, 2.9, 2.7, 3.0, 3.5 | 20,000 to 30,000 |
| A leaf below a relay | 3.1 | 39,000 |
| A root with two children, without TLS | 5.6 | 39,000 |

These runs show no gain from either change: the cost follows the commits in each wakeup, and on this busy machine the replica woke only 500 to 850 times a
second in every build. The 9.4 us was measured on a quiet machine, where presumably every small append was a message. The log now limits a
subscriber to 500 messages a second above 4 MB/s, which is about the regime measured here. That it gives about 3 us on a quiet machine is inferred, not measured.

## A replica on a capped link

One replica behind a 60 Mbit/s token bucket, 7,000 commits and 1,200 queries a second, 8 shards, BBR. One run each, development builds that also differ in the miss path.

| Fetch limit | Snapshot age p99 | Queries answered |
|---|---|---|
| Unchanged | 4.7 s, and the lag kept growing | 260/s |
| Halved while replay is late, with the usual additive increase (a release build) | 1.9 s | 667/s |
| The same, then at most doubling each second | 1.15 s, at the start of the overload. Then under 0.8 MB (0.3 s) behind | 672/s |

The additive increase adds a slot each round trip, which undid each halving before the next.

## A cut link to the leader

A follower copies the client's stream to the leader and back. Answering status by Raft's follower ReadIndex was rejected, since the writer's presence is
known only to the leader, and appends need the copy anyway. The follower presents its own token, so it marks a read-only client's call. Otherwise that
client's observation could stop the log.

## Wrong guesses

- **An epoch id proves a relayed record.** After a restore, the last epoch has no end until a new primary opens one. A relay from before the restore
  holds lost records of that epoch, and a new replica would take them. So a relay has the log confirm its history before it accepts a child.
- **After a failure, try every other parent.** Two relays that accept and then send bad records passed a child back and forth forever. It now tries only
  later ones, and then the log.
- **Trying the log is harmless.** With a log that is slow for everyone, 11 of 100 members were on it on average. Backing off when it proved no faster made that 5, of which 3 are roots.
- **Only members with children in the cluster file need a buffer.** An added replica's parent has an older file.
- **A fixed hedge delay is enough.** With 1,000 subscribers on a saturated machine, nearly every request passed it and went to the leader.

## Deliberate breaks

Each was made alone in a scratch copy. "Fleet" is the number of failed tests of `porthold-relay`.

| Break | Simulation, 2,000 seeds | Fleet |
|---|---|---|
| A relay answers a status with the end of its own records | `LATEST` misses a commit | 3 |
| A caller joins a status request that was already sent | `LATEST` misses a commit | 2 |
| A child ignores continuity | An LSN above the log's end | 1 |
| A child keeps what a new source repeats | Wrong `page_lsn`. `chaos-relays` finds 525 wrong reads | 2 |
| A relay accepts a child without the log's confirmation | A read of another history | 1 |
| A child takes any relayed status | A compute outlives a restore | 1 |
| A child ignores the epoch id of records | Not caught: the confirmation above covers every case that it produces | 1 |
| A child ignores record checksums | Not caught: replay checks them again | 1 |
| A child never leaves a slow relay | Not caught: its faults end by themselves | 5 |
