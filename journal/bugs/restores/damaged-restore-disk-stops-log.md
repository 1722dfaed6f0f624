# A damaged log disk from an earlier restore stops the log

- **Found by:** the tester of marks.
- **Symptom:** As for [an intact one](earlier-restore-disk-stops-log.md), but with damage before the gap, and without a higher term. The next log node that restarted stayed `loading`, and commits stopped (L2).
  It logged "waiting for `porthold mark-restored`" with the names of the two current disks.
- **Cause:** The damage hides the gap, so `has_abandoned_restore` sees no restore. The manifest still has the mark, which `find_pending_gap` counts as pending, although a damaged disk cannot be marked.
- **Fix:** A damaged disk with a mark that no log lists counts as lost, if both other disks are intact and have no pending mark.
- **Cost:** Its node stays `loading` until its directory is deleted, since its `observed_lsn` is of another history.
- **Tests:** `mark_of_a_damaged_disk_of_an_earlier_restore_is_not_pending` and `tests/bugs/manual/damaged_restore_disk_stops_log.py`.
