# The newest commit expired after a restart

A tester found it: on an idle database, `AT` the last commit's LSN got `TOOOLD` one retention period after the primary restarted.

**Cause.** Replay took the LSN that it skipped to for a commit. On an idle log that is an epoch or retention record, so the horizon moved past the commit.

**Fix.** A skip leaves the last known commit as it is, and a promotion takes the true one from the table of commit ids.

**Tests.** `newest_commit_stays_readable_after_a_restart_until_it_is_superseded`, and `tests/bugs/fixed/last_commit_expires_after_restart.py`.

**Cost.** None.
