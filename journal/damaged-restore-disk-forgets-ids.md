# A damaged log disk from an earlier restore forgets commit ids

- **Found by:** the tester of marks.
- **Symptom:** An early copy was restored, a log node was rebuilt, and then a later copy was restored instead. That node started on its disk of the first restore, with damage before the gap, and rejoined.
  A primary loaded its commit ids there. The resend of a payment from between the two copies then ran again (C9, C11).
- **Cause:** The disk has no mark, and the damage hides its gap, so it passes for a disk from before the restore. `forget_entries_after` cuts its id files at the last gap's `shared_lsn`,
  although its history left the log earlier. The files then cover a range whose ids they lack.
- **Fix:** None yet.
- **Test:** `tests/bugs/open/damaged_restore_disk_forgets_ids.py`.
