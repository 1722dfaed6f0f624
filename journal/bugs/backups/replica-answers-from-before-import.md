# A replica answered a kept token from before the import

- **Found by** `tests/bugs/fixed/short_backup_accepts_lost_token.py`, which failed 10 of 16 runs of 0.4.0 on a loaded machine.
- **Symptom:** Right after `porthold import` into a running cluster, a replica answered `MIN 77`, a token at the backup's LSN, with a balance of 0 instead of 100.
- **Cause:** The unused target's own epoch records had reached LSN 204. A replica that had not yet replayed the import was past the token, and served its empty database.
  That needs a token below the length of the unused log, which is at most 1 MiB.
- **Fix:** The import returns once every compute has replayed it or is stopped. For one that lags or does not answer, it waits for `max_staleness`, after which that compute refuses `MIN`.
- **Test:** `a_lagging_replica_serves_no_page_of_the_unused_database_after_an_import` stops the replica's replay, and read 0 without the fix.
- **Cost:** Up to `max_staleness` more for such an import.

## Two more forms

An independent review found both. `tests/bugs/fixed/stale_compute_misses_import.py` shows each without its fix.

- **A compute that the cluster file does not list,** such as an embedded one, was cut off from the log. The import returned after 0.3 s, and that compute read 0 for a kept token.
  Nothing can query it. So the import now always waits for `max_staleness` if the target's log reached LSN 54, where the first commit of any database can end.
  A new target, whose log ends at 34 with the import's epoch, pays nothing. Waiting after every import was rejected, since it adds 5 s to those too.
- **A stale compute accepted a lost token.** `MIN` checked the token against the gaps that replay had passed, and then waited to be fresh. Replay passed the import's gap
  meanwhile, so a session that had seen 1,000 read 100 instead of `TOOOLD`. The token is now checked again after the wait.
