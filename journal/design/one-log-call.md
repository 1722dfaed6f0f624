# One call to the log

## The problem

The request path had 10,010 lines outside tests at `fa517c0`, against 8,354 at `faf9f36`. The log had nine streaming RPCs, and its client
repeated the code to connect, keep a connection, hedge and retry for each. Three mechanisms shared a round trip, and two loops grouped commits.

## Changes

| Change | Instead of |
|---|---|
| One `Call` stream, whose first request names a method, and one function that hedges it | Nine RPCs, a leader route and three kinds of idle connection |
| `Rounds` | Separate code in the log client, the relay and the compute's monitor. It saves few lines, but invariant 9 now rests on one place |
| The compute passes six results through its divergence latch | 132 lines of forwarding wrappers |
| The compute alone groups commits | A second rule in the writer: two packets at once, then 1 ms or 256 KiB |
| One transfer timeout on `EndpointSet`, 3 s and tripling | 3 s for page sets, 10 s for ids and rebuilds |
| A relay's status is hedged by `EndpointSet`, and paced by Tokio's `Interval` | Its own average and pacer |
| Generators | A struct for the state of each stream |
| Every alternative gets its trial | No trial after a slow handshake, which had shown no gain in [stream-failover.md](stream-failover.md) |
| An append is one packet, and closing is a flag on the writer's heartbeat | Splitting what the compute had already bounded, and a second loop |
| Reports are a method of `Call`, and a page set's call stays open | A unary RPC, and an idle timer. It costs each compute one idle connection |
| Every replica keeps the last 16 MiB of the log | A flag for relays. It costs a leaf that memory |
| Counters are named as their metrics, and relays send the log's own status message | Four lists of names, and a second format |

The rows through "Every alternative" removed about 590 lines, the others about 180, and small wrappers about 60. Of those, 22 lines that decode a
status are now in `porthold-protocol`, which the count leaves out, as it does the 8 that collect counters.

The writer's grouping showed no gain. `payments` at 30,000 commits/s and 1,000 queries/s, for 5 s on 8 cores of a busy 32-core AMD EPYC machine, with
data in memory and no LTO, three alternating runs. The load generator was short of cores, so the latencies are mostly noise.

| | Log nodes, cores | Primary, cores | Commit p99, ms |
|---|---|---|---|
| With it (`4065032`) | 1.20, 1.31, 1.34 | 2.33, 2.25, 2.24 | 43, 34, 14 |
| Without | 1.36, 1.30, 1.25 | 2.24, 2.25, 2.34 | 19, 35, 36 |

`python3 benchmarks/overload --no-ideals` at `951c4df`, one run on 4 cores: `log-link` answered 99% of queries, and `relays-replica-link` 33% of those that miss,
as it did with the rule for slow handshakes. The three `slow-follower` cells, `leader-long-stalls` and `rebuild-page` kept 100% of commits and queries.

## Cycles of relays

A relay refused only a child that was among its own parents, which stops a cycle of two. Now it sends its path, and a child that finds itself there leaves.
A rank from the cluster file was rejected on paper: after a few replacements, parents and children all have the last indexes of their own files.

In the first version every member of a cycle left at once. All retried at their next check, and closed the cycle again, because the jitter of
a first backoff is shorter than the 75 ms between checks. Now only the first by name leaves.

## Replay on a full link

`replay_keeps_up_on_a_link_that_fetches_fill` puts three replicas' records and pages on one simulated link. With 10% or 50% of the pages' demand,
replay stayed within 0.1 s. After a sudden cut to 2%, the windows' 512 idle slots built a queue of 3 s, and replay needed 9 s to come within 0.3 s.
One later sample was 0.67 s. The test does not cover that case.

## Wrong guesses, and what was left

- **Every method can have the same checks.** A writer that a failed node refused with `Diverged` stopped before the other nodes had its
  observation, and `old_disks_are_refused_if_the_writer_has_a_later_acknowledgement` failed. Writes keep their order of checks.
- **The early heartbeat can go.** It costs ten lines, but statuses are 200 ms apart, so a paused follower would cost 250 ms instead of 50.
- **Switching without a trial** would save about 110 lines, but a return to a slow node would then delay records every 5 s. Not built.
- **Followers that always forward** would save about 40. The leader tells a lost writer from a lost follower by its direct connection. Not built.
- The compute's monitor gives a status 500 ms, so a replica that is further than that from the leader goes stale.
- In the model, trials cost 7% of a subscriber's full link, and 9% of full log nodes' links.
