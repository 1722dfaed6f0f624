# Priorities on a log node

## Problem

A log node treated all connections alike. They were dealt to its workers in turn, so the Raft task shared a thread with
subscribers and TLS handshakes, and the writer's stream usually ran on another. A third of the readers used the leader. On a
capped link every flow got an equal share, so replication, with two flows among many, got little.

## Design

**CPU.** A connection's kind was known only at its first call, when it already belonged to a worker. Now the writer and the Raft
links send one byte before the HTTP/2 preface, and the accepting worker hands them to the first worker, which takes nothing else.
A second port would have done the same, at the price of a new address in every cluster file and firewall.

**Steering.** Status replies and subscription packets name the leader, and clients try it last. A leader that refuses readers was
rejected: a client that can reach only the leader must still be served.

**Link.** The queue that delays an acknowledgement is outside the process, so the order of our writes cannot help. Bulk traffic has
to keep that queue short, as LEDBAT does. These signals were considered:

| Signal | Verdict |
|---|---|
| Latency of appends | Includes fsync, so a slow disk would throttle subscribers for nothing. A follower does not know it |
| Round trip to a peer | Includes the peer's queue, so a saturated leader would throttle both followers |
| One-way delay to every peer, less its minimum | Chosen. The growth of the round trip bounds it, so a clock that is set has no effect |

The limit is applied to the socket's writes, so it covers every service with no code in them. Connections take weighted turns.
Strict priority would starve the per-page reads of commits. `TCP_NOTSENT_LOWAT` bounds what the kernel sends regardless.
Reply fragments went from 1 MiB to 64 KiB, because clients take each as a sign of life.

Replication itself is never paced: a wrong estimate would then stop commits.

## Measurements

`porthold bench payments --cluster` with 3 replicas, 16 shards of two copies and TLS. Each log node has a network namespace, whose
link `tc tbf` caps each way for 10 s with a queue of 200 ms. The kernel has no `netem`, so the round trip is near 0. One 32-vCPU
machine, shared with other jobs at a load average of 30 to 90. **These are single runs.**

| Build | Offered, cap | Commits in time under the cap | Leader's link, of the cap | New connections a second |
|---|---|---|---|---|
| Shard streams only, `dev` profile | 8,000/s, 23 Mbit/s | About 21% (two samples) | 90%, shared with subscribers | Not read |
| With priorities, `dev` | The same | About 40% (two samples); 26% by send time | 85% | 37 to 310 |
| And status connections kept, `dev` | The same | 29% by send time; 37% after the first 3 s | 80 to 94% | 207 once, then 2 to 35 |
| With priorities, release | 30,000/s, 88 Mbit/s | 37% | 79% | 0 to 67 |
| And status connections kept, and 16 KiB appends, release | The same | 44.6% | 99% | 0 to 135 |
| And the final constants, release | The same | 45 to 46%, by the choice of seconds | 99% | 0 to 58 |

The leader's demand was 22.9 MB/s, so the cap was 48% of it. The earlier rate returned in the first second after
the cap. No run had an election. The reserved worker, steering and pacing were not measured apart.

- **The cost.** Commits now outrun what the followers can send to their subscribers. In the last two runs replicas fell 5 s behind and up
  to 90% and 57% of queries failed, until 1 s after the cap. With shard streams only, one query failed.
- **A storm of connections.** Under the cap a status took over 300 ms, so each of 32 page nodes opened new connections to every log node,
  and its 500 ms timeout cancelled them before they were established. Handshakes are not paced. A status now may take three
  times as long as the last, and a query outlives its callers.
- **An idle link.** With four appends in flight, one was large and three were small, and each hop stores a whole append before it
  forwards it. So the leader's link was idle a fifth of the time. The primary now sends every 16 KiB.
- **Packets.** At 30,000 commits/s and 600 appends/s the leader sends 3,600 packets a second, acknowledgements included, and an append
  takes two round trips and one fsync. That is far from a machine's 90,000, so nothing was changed.
- **The constants.** The floor was 0.5 MB/s, which is 5% of that cap, and the decrease 30%. With 0.2 MB/s and 20%, the followers used
  85 to 92% of their links instead of 70 to 84%. Two more runs, at a load average of 110 to 120, are left out: most commits failed before
  the cap and with no pacing, and the first error was a timeout on the primary's sequencer.

Not measured: a mass restart, a paced rebuild of a page node, and a capped disk.

## Tests

| Test | Without the change |
|---|---|
| `subscribers_leave_the_leader_and_return_only_without_a_follower` | Times out: the leader keeps its subscribers |
| `per_page_reads_use_the_leader_only_without_a_follower` | The leader served 200 of 600 reads |
| `status_reads_keep_their_connection_on_a_slow_link` | 36 connections for 6 reads |
| `reserves_the_first_worker_for_urgent_connections`, and those of `egress` | They use new interfaces |

## Later

[admission.md](admission.md) says which of these rules were changed or deleted, and why.
