# A replica answered a kept token from before the import

- **Found by** `tests/bugs/fixed/short_backup_accepts_lost_token.py`, which failed 10 of 16 runs of 0.4.0 on a loaded machine.
- **Symptom:** Right after `porthold import` into a running cluster, a replica answered `MIN 77`, a token at the backup's LSN, with a balance of 0 instead of 100.
- **Cause:** The unused target's own epoch records had reached LSN 204. A replica that had not yet replayed the import was past the token, and served its empty database.
  That needs a token below the length of the unused log, which is at most 1 MiB.
- **Fix:** The import returns once every compute has replayed it or is stopped. For one that lags or does not answer, it waits for `max_staleness`, after which that compute refuses `MIN`.
- **Test:** `a_lagging_replica_serves_no_page_of_the_unused_database_after_an_import` stops the replica's replay, and read 0 without the fix.
- **Cost:** Up to `max_staleness` more for such an import.
- **Not covered:** An embedded compute that was opened before the import, which the cluster file does not list. The manual says to import before clients connect.
