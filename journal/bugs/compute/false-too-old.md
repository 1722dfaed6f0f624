# `MIN` got `TOOOLD` with no restore

The documented reaction to that error is to drop the session's token.

- **Found by:** the tester of recorded histories, and the tester of the tiers.
- **Symptom:** (1) A read with the lowest priority got it after a partition. (2) A replica whose replay was paused gave it once `retention` had passed.
- **Cause:** (1) Such a read passed on a page node's or a log node's own `TooOld`. (2) The replica took the log's horizon, which passed its visible LSN, and still chose that LSN.
- **Fix:** (1) It waits for the replica's horizon, as other reads do, and a log node's truncation gives `OVERLOADED`. (2) `MIN` waits until the visible LSN has reached the horizon.
- **Test:** `low_priority_read_reports_false_loss` and `lagging_replica_refuses_min_as_too_old`. The log node's error has `truncated_log_node_does_not_make_a_prefetch_too_old`.
- **Cost:** A prefetch below the page service's horizon keeps its slot until the replica has that horizon, or its timeout.

The first fix also waited for the horizon of an unfinished import, which replay never reaches, so `a_database_whose_import_was_interrupted_serves_nothing` got
`TIMEOUT` instead of `TOOOLD`. A read now waits only for a horizon within the log.
