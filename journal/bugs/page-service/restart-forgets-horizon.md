# A restart in the horizon's grace period forgot that horizon

- **Found by:** A tester.
- **Symptom:** A page node that restarted just after a discard kept the discarded data until the next commit.
- **Cause:** The deferred horizon was only in memory, and its record was flushed, so it was not replayed.
- **Fix:** A node that has applied the whole log also takes the horizon of the log's status, after the same grace period. A lagging node does not, because computes read at its applied LSN.
- **Test:** `a_node_that_restarts_in_the_grace_period_adopts_the_horizon` in `porthold-pageserver`, and `tests/bugs/fixed/restart_forgets_horizon.py`.
- **Cost:** None.
