# An id with `SINCE` from before the upgrade runs again

- **Found by:** the upgrades' tester. [The fix for a newer `SINCE`](changed-since-pays-twice.md) does not cover it.
- **Promise:** An id with `SINCE` is kept for 24 hours while `commit_id_budget` has room. The upgrade from 0.3.0 does not ask to settle open commits.
- **Symptom:** A payment and 1 million other commits ran on 0.2.0 or 0.3.0, and 4.1 million after the upgrade. Its resend with a newer `SINCE` paid again, within minutes and with 95% of the budget free.
- **Cause:** Earlier releases advanced `archived_lsn` past each recent file, and archived only its undated ids. `archive_recent_files` skips those files,
  although at the upgrade they still have the outcomes.
- **Open.** A fix to try: when a manifest before version 4 is opened, archive the `SINCE` entries of its recent files.
- **Test:** `tests/bugs/manual/upgraded_since_id_runs_again.py`, which needs the earlier build.
