# An id with `SINCE` from before the upgrade runs again

- **Found by:** the upgrades' tester. [The fix for a newer `SINCE`](changed-since-pays-twice.md) does not cover it.
- **Promise:** An id with `SINCE` is kept for 24 hours while `commit_id_budget` has room. The upgrade from 0.3.0 does not ask to settle open commits.
- **Symptom:** A payment and 1 million other commits ran on 0.2.0 or 0.3.0, and 4.1 million after the upgrade. Its resend with a newer `SINCE` paid again, within minutes and with 95% of the budget free.
- **Cause:** Earlier releases advanced `archived_lsn` past each recent file, and archived only its undated ids. `archive_recent_files` skips those files,
  although at the upgrade they still have the outcomes.
- **Fix:** A snapshot without `has_archived_since_ids` has its archive cut back to the first recent file, and rebuilt, in one manifest update. Expired ids stay out.
  The flag is in the snapshot, since a rebuilding node copies that without the manifest's version. Until it is set, the leader reports that the archive starts at 0.
- **Tests:** `upgrade_archives_the_since_ids_of_the_recent_files`, and `tests/bugs/manual/upgraded_since_id_runs_again.py`, which needs the earlier build.
- **Cost:** The first start archives about 5 million ids (200 MB) at most, and searches wait for it. They include the earlier release's SQLite commits, which have the same age.
- **What cannot be fixed:** An id that the earlier release had already dropped is on no disk. As in that release, only its original `SINCE` guards it.
