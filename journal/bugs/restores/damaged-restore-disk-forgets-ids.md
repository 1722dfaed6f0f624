# A damaged log disk from an earlier restore forgets commit ids

- **Found by:** the tester of marks.
- **Symptom:** An early copy was restored, a log node was rebuilt, and then a later copy was restored instead. That node started on its disk of the first restore, with damage before the gap, and rejoined.
  A primary loaded its commit ids there. The resend of a payment from between the two copies then ran again (C9, C11).
- **Cause:** The disk has no mark, and the damage hides its gap, so it passes for a disk from before the restore. `forget_entries_after` cuts its id files at the last gap's `shared_lsn`,
  although its history left the log earlier. The files then cover a range whose ids they lack.
- **Fix:** A damaged disk that lacks a marked gap of its source takes the source's id files, whatever its mark. If those end before its own checkpoint, it cuts its files at the last common entry instead.
- **Rejected, by reading:** Always cutting there. An imported file would keep its `import_lsn`, so its ids would not be recorded again.
- **Cost:** Such a recovery copies the id files that differ.
- **Not covered, by reading:** A damaged disk that was rebuilt in a marked copy, in an original that was never restored. It shows neither a mark nor a gap ([fixed later](damaged-copy-disk-keeps-ids.md)).
  A rebuilt disk also keeps its `observed_lsn`, which counts as lost records if the abandoned gap ended higher ([fixed later](damaged-restore-disk-fails-log.md)).
- **Tests:** `damaged_disk_of_an_earlier_restore_gets_the_ids_of_a_later_copy` and `tests/bugs/manual/damaged_restore_disk_forgets_ids.py`.
