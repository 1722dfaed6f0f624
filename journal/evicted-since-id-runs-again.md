# An evicted id runs again with a newer `SINCE`

**Open.** It was left by [the archive of these ids](changed-since-pays-twice.md). With `commit_id_budget` at 1 MiB, a payment that is resent with a current
`SINCE` after 4 million other commits pays twice.

**Cause.** Neither the primary nor the log has the id, so the resend is the same request as a new id.

**Fix.** None, short of refusing commits when the budget is full. A resend with its first `SINCE` does not run again.

**Test.** `tests/bugs/open/evicted_since_id_runs_again.py`.
