# An interrupted restore keeps the ids of commits that it lacks

- **Found by:** The log service's developer, beside [a similar bug](interrupted-recovery-forgets-ids.md).
- **Symptom:** Two marked disks ended before the start of the third's log. The third failed after it had sent its snapshot, and was replaced with a marked copy of an older disk.
  The log then served the ids of 40 commits that it lacked, so a resend would be confirmed without effect (B2).
- **Cause:** A snapshot's id files are ahead of its checkpoint. Only `mark-restored` cut them at the log's end, and the receiver had been marked before.
- **Fix:** While its mark is pending, an intact disk cuts its id files at its log's end, before and after each copy. The second cut covers a source that has not made its own.
- **Cost:** Up to two more writes of the manifest in each attempt of a marked restore.
- **Test:** `marked_disk_drops_the_ids_of_a_snapshot_whose_source_is_lost`.
