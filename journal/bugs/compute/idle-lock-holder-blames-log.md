# A hold made commits `UNKNOWN`, and blamed the log

- **Found by:** A tester.
- **Symptom:** Behind an idle `BEGIN IMMEDIATE`, a new commit and the resend of a finished one both got `UNKNOWN`.
- **Cause:** Commits were deferred before their id was looked up, and every timeout had one error.
- **Fix:** A resend is answered at once. A commit that is withdrawn at its deadline gets `TIMEOUT waiting_on=write-lock`.
- **Test:** `tests/bugs/fixed/idle_lock_holder_blames_log.py`.
- **Cost:** A second lookup of the id for each commit that waits.
