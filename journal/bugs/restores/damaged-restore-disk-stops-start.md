# One damaged disk of an abandoned restore keeps a starting cluster loading

- **Found by:** The tester of manifests, in a review of `50c9585`. The commit before it has the bug too.
- **Symptom:** A restored cluster started all its nodes after a reboot, one on a damaged log disk of an abandoned restore with higher LSNs. No node left `loading` (L2).
  The current log nodes logged "the log has lost committed records", and no message named the disk. The same happens if both restart together while that node waits. With the disk intact, the cluster starts.
- **Cause:** `has_abandoned_restore` discounts the observation of a damaged disk [only beside a running node](damaged-restore-disk-fails-log.md). The damage hides the gap, and a rebuilt disk has no mark.
- **Left open in 0.4.0.** Deleting that disk ends the wait, with every commit and id.
- **Test:** `tests/bugs/fixed/damaged_restore_disk_stops_start.py`.
- **Fixed in 0.5.0** by [incarnations](../../design/incarnations.md). The script is now in `tests/bugs/fixed`.
