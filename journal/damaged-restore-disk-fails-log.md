# A damaged disk of another history fails the running log

- **Found by:** The tester of gaps, in a review of `99c7249`.
- **Symptom:** One damaged disk that was rebuilt in an abandoned restore, or in a marked copy, rejoined. A current node then failed with "the log has lost committed records" (L2).
  After the deletion of that disk and a restart of every node, all stayed `loading`.
- **Cause:** The disk has no mark, and the damage hides its gap, so it recovers and keeps the other history's `observed_lsn`. That reaches a current node, which saves it.
- **Fix:** None yet.
- **Test:** `tests/bugs/open/damaged_restore_disk_fails_log.py` and `tests/bugs/open/damaged_copy_disk_fails_original.py`.
