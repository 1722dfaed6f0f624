# Readiness and the primary role

## Problem

`/ready` meant "has finished starting", and `/primary` meant "has not heard of a successor". A node that is cut off hears nothing, so
both stayed true for ever. `PING`, the role in `HELLO` and `INFO`, `porthold status` and the metrics `is_ready` and `is_primary` read
the same two flags. `porthold status` showed `isolated` only because the injected fault sets a flag, which no real partition does.

## Decision

Each claim needs evidence from the last 5 s, measured on the clock so that it also expires during a process pause.

| Node | Evidence | Cost |
|---|---|---|
| Compute | A status from the log's leader, which is a ReadIndex round, dated from when it was requested. For `/primary`, its epoch is not above the compute's own | None: it already asks every 200 ms |
| Compute | Every shard has a serving copy | None: read streams have heartbeats |
| Log node | A message in its term from the leader or, on the leader, from a follower | None |
| Page node | A status from the log's leader | One connection and five requests a second |

The checks ignore the `isolate` fault's flag, so tests with that fault exercise the real detection.

## Options

| Option | Verdict |
|---|---|
| A round trip to the log for each check | Exact, but a check then blocks or fails during an election, and unauthenticated requests create load on the log |
| The compute's `is_stale` | It follows `max_staleness`, 1 s by default, and replay lag. It would flap under load, and never fire with `max_staleness = "1h"` |
| The log node's `is_current` | It expires in 300 ms, less than an election, and a follower that is catching up is not cut off |
| A page node's last ingested batch | An idle log sends none |
| A new `NodeState` | Older `porthold status` binaries could not parse it during an upgrade. The status has a new optional field instead |
| Ready while any shard is reachable | Keeps cached reads in the pool when one shard is down for everyone. But a node cannot tell that from its own partition, where other nodes would succeed. Rejected |

`/primary` ignores the page service. No other node could take the commits, and those on cached pages succeed.

## A shard that is down for everyone

Requiring every shard was a mistake. With one shard down every replica failed `/ready`, so a load balancer served nothing while 57% of
direct reads succeeded. The rejected option above lacked only a second point of view, and the log has one: page nodes already report to it
every 250 ms. Each report now says whether the node serves, and the leader's status lists the shards with no such report for 2 s.
A compute that lacks only those shards stays ready.

| Option | Verdict |
|---|---|
| Any report counts, with no new field | A copy that waits to be rebuilt reports but does not serve, so starting it would take every replica out of the pool |
| Put the list in `LogStatus`, and relay it | It changes a public type and the relay's messages for a rare case. Instead a compute asks the log itself, five times a second, and only while it lacks a shard |
| The log probes the page nodes | The same test as the compute's, but a new direction of connections to allow in firewalls |

A replica that lacks a shard and reaches the log only through a relay is not ready. A shard that is cut off from both the leader and one
compute leaves that compute ready. Both need two faults. On faf9f36's code the two `keeps_replicas_ready_` tests get 503 from `/ready`.

## The timeout

The first guess was 3 s, since an election takes 400 to 600 ms. Measured, as the time from isolating the log's leader until a `LATEST`
read returns, with a debug build on a shared machine of 32 cores at a load average near 20:

| Pause after healing the previous leader | Elections | Time |
|---|---|---|
| 2.5 s | 30 | 0.39 to 0.55 s |
| 1.5 s | 10 | Seven of 0.39 to 0.53 s, then 0.93, 0.98 and 1.95 s |

The cause of the slow ones was not traced. The evidence can be up to 0.7 s older than such a gap, from the polling interval and the request's
timeout, so 3 s left almost no margin. With 5 s a deposed primary claims the role for about 4 s beside its successor. That costs its
clients timeouts only, since it cannot commit.

## How the tests fail on 23d1ca3

`crates/porthold/tests/commands/readiness.rs` waits 90 s for the codes of `/health`, `/ready` and `/primary`:

| Test | Gets | Expects |
|---|---|---|
| `reports_one_primary_after_a_partition` | 200, 200, 200 on both primaries | 200, 503, 503 on the old one |
| `reports_every_role_as_isolated_without_a_log_majority` | 200, 200, 200 | 200, 503, 503 |
| `reports_a_compute_without_a_shard_as_not_ready_but_still_the_writer` (since replaced by one in which only the compute lacks the shard) | 200, 200, 200 | 200, 503, 200 |
| `keeps_every_other_node_ready_through_an_election_under_load` | 200, 200, 503 on the isolated leader | 200, 503, 503 |
