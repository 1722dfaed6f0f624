# A damaged disk of another history fails the running log

- **Found by:** The tester of gaps, in a review of `99c7249`.
- **Symptom:** One damaged disk that was rebuilt in an abandoned restore, or in a marked copy, rejoined. A current node then failed with "the log has lost committed records" (L2).
  After the deletion of that disk and a restart of every node, all stayed `loading`.
- **Cause:** The disk has no mark, and the damage hides its gap, so it recovers and keeps the other history's `observed_lsn`. That reaches a current node, which saves it.
  A damaged id file hides the mark too.
- **Fix:** [The manifest names its restore](damaged-copy-disk-keeps-ids.md). A damaged disk counts as abandoned if another node runs, both other disks are intact and have another restore,
  and its `observed_lsn` is past their ends. An intact disk was already refused there. While all three nodes recover, the observation still keeps them `loading`.
- **Rejected, by reading:** Dropping the observation of every damaged disk beside two running nodes. A disk of the same history may be the only witness of lost commits.
  Dropping it while all three recover, if the other two have a restore of their own. The same files result if theirs is the abandoned one, and the observation is then all that refuses them.
- **Cost:** The node stays `loading` until its directory is deleted, or the log has passed its observation. Two nodes that already run on disks from before a restore are not stopped by a damaged disk from after it, as they were not by an intact one.
- **Not covered:** A manifest from before version 5 names no restore, so [its observation counts](old-damaged-disk-fails-log.md).
- **Tests:** `damaged_disk_of_another_history_with_higher_lsns_stays_out_of_the_running_log`, `tests/bugs/manual/damaged_restore_disk_fails_log.py` and `tests/bugs/manual/damaged_copy_disk_fails_original.py`.
  For the refusals that remain, `damaged_disk_of_a_restore_keeps_two_disks_from_before_it_loading` and `damaged_disk_of_the_same_restore_stops_a_running_log_that_has_lost_commits`.
