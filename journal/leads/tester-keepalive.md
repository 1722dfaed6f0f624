# Keepalive, and the timeouts of writers and subscriptions

## What held at 530ce2f

The load average was 80 to 230 on 32 cores, so the times are noisy.

- Twelve faults (pauses, isolation and one-way cuts of up to 8 s), with and without TLS: 5,645 commits, and 6,403 `LATEST` reads with none stale.
  Afterwards each node's socket count was within 1 of the build before 31aa388.
- Seconds of the longest gap between commits, over TLS:

| Fault | Runs of each build | Before 31aa388 | After |
|---|---|---|---|
| The log's leader pauses | 5 | 0.6 to 1.0 | 0.6 to 2.3 |
| Five leaders pause in a row, for 1.2 s each | 5 | 1.3 to 4.6 | 1.2 to 6.8 |
| A one-way cut between the primary and the leader | 2 | 0.7 to 1.1 | 1.0 to 1.2 |

- A SQLite primary that was cut off or paused for 0.55 to 5.3 s, and then stalled, kept its role in 25 of 25 rounds. After a crash it was replaced in 5 of 5.
- Four forked SQLite processes opened `role=primary` at once: one succeeded and kept its row, in 6 of 6 rounds. Their parent had opened no database.
- `history_load.py --profile log --seed 3131 --duration 60`: 49 faults, 13,133 successful commit replies, no violation.
- `slow_link_resends_commit`, `stalled_primary_loses_role` and `reconnected_primary_reads_stale` passed once each.

## Leads

- In 1 of 13 runs of `replica_stays_on_slow_follower`, the replica did not subscribe within 20 s to the only node that it could reach.
- The longest gaps in the table are after 31aa388. A quiet machine would separate that from noise.
- By reading: a writer's doubled silence timeout can exceed the second after which a candidate replaces it.
- By reading: a source whose subscription stalls while its connection sends heartbeats can be kept for 34 s.
- Not run: a relay's limit of 30 s for a chunk, and `forked_workers_share_epoch`.
