# An interrupted restore serves part of an import

- **Found by:** The tester of snapshots, in a review of `bca356b`. A build from before it has the bug too.
- **Symptom:** Two marked disks from before an import took the snapshot of a third, which was truncated among the import's pages. The third was then replaced with a marked disk from before the import.
  With a page copy that ended at the checkpoint, the cluster served one half of a transfer (X6). That repeated in four runs.
- **Cause:** The gap moves the log's end past the horizon that marks an unfinished import. Only `RestoredDisk::open` in `restore.rs` refuses such a log, and the receivers had been marked before they took the snapshot.
- **Fix:** After its copy, a node with a pending mark applies the same check, `has_unfinished_import`, to its own log, and does not finish recovery if it fails. So no node with such a log can lead or commit the gap.
- **Cost:** That restore stays `loading` until the operator supplies a disk from after the import, or three from before it. Meanwhile each attempt writes the manifest, and a disk from before the import copies the partial log.
- **Test:** `interrupted_restore_waits_for_a_disk_with_the_end_of_an_import`, and `tests/bugs/manual/interrupted_restore_serves_partial_import.py`.
