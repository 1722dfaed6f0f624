# A paused and replaced primary node gave `role=primary` an old balance

- **Found by:** A review of the wheel's promise that a connection that can write reads every acknowledged commit.
- **Symptom:** For up to `max_staleness` (5 s) after its node was paused, such a connection missed the commits of the new primary. One run under faults had 1,201 such reads.
- **Cause:** The connection read at `MIN` whenever the node's shared memory said that it was the primary. A node that is paused or cut off cannot clear that flag.
- **Fix:** The node also publishes a lease, by the rules of an [embedded primary's](../../design/sqlite-primary-role.md). Each status reply that shows it as the active writer gives 40 ms from
  the request. A reader that finds no lease asks for `LATEST`, which also renews it. A successor waits 50 ms unless the writer has closed or exited.
- **Test:** `tests/bugs/fixed/replaced_node_serves_stale_sql.py` and `sql_history_under_faults.py`, which both failed before.
- **Cost:** `promote`, and a failover from a silent primary, refuse commits for up to 50 ms longer. These readers wait for the log once in 40 ms, and fail while it is down. `LATEST` itself still uses no clock.

| Rejected | Why |
|---|---|
| `LATEST` for every read | A cached query of 10 us would wait for a round trip to the log, with the wheel's defaults |
| The embedded primary's 0.8 s | It would be most of a failover's time, for clusters without SQLite too |
| A caveat in the manual | Django's default settings would show a balance that goes backwards |
