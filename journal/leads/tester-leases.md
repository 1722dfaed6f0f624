# Leases, promotions and slow links

## What held

- `reconnected_primary_reads_stale` and `interrupted_promotion_leaves_no_primary` failed before 13114b9 and passed after it, and `restored_cache_shows_partial_transaction` passed, in one run each.
- `history_load.py --profile log --seed 811 --duration 50`: 45 faults, 7,832 successful commit replies, no violation.
- Seconds for a commit of 1.08 MB over TLS and `tc tbf` at 150 kB/s, in one or two runs each on a loaded machine:

| Slow link | Queue | Before 59175ee | After |
|---|---|---|---|
| From the primary | 200 ms | Over 60 | 8 |
| From the primary | 2 s | Over 60 | 23 |
| To a log follower | 200 ms | Over 60 | 9 to 10 |
| To a page node | 200 ms | 14 | 15 |
| To a replica | 200 ms | 19 | 23 |
| To a replica | 2 s | 10 | 9 |
| To a replica, 3.2 MB | 200 ms | 34 | 53 |

## Leads

- With a queue of 200 ms, a replica was slower after 59175ee. Single runs do not separate that from noise.
- By reading: if a writer's forwarded and direct streams end together, it is active for 1 s and then absent at once. A lease from the end of that second would outlast the report.
- By reading: `skip_to` raises the horizon before its assertion, although it promises to panic with nothing changed.
- 60cc6fc was only read and run under the faults above. Failover times were not compared, and neither were mixed versions run.
