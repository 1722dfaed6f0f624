# Old directories resume the history from before a restore

- **Found by:** The tester of gaps, in a review of `99c7249`.
- **Symptom:** After a restore to new paths, two log nodes, a page node and the primary started on their old paths. A read lacked a commit that the running third log node had (L4).
  A build from before `99c7249` refuses. So does this one if the restored primary and page node run, but the only current disk then asks for its deletion.
- **Cause:** The old paths keep their restart records, so `has_abandoned_restore` counts the restored disk as lost, and drops its observation.
  The disks equal [an original's beside one of a copy](marked-copy-disk-stops-original.md).
- **Fix:** That rule was undone, which reopens the outage.
- **Test:** `tests/bugs/fixed/old_directories_resume_lost_history.py`.
