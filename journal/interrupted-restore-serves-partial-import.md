# An interrupted restore serves part of an import

- **Found by:** The tester of snapshots, in a review of `bca356b`. A build from before it has the bug too.
- **Symptom:** Two marked disks from before an import took the snapshot of a third, which was truncated among the import's pages. The third was then replaced with a marked disk from before the import.
  With a page copy that ended at the checkpoint, the cluster served one half of a transfer (X6). That repeated in four runs.
- **Cause:** The gap moves the log's end past the horizon that marks an unfinished import. Only `RestoredDisk::open` in `restore.rs` refuses such a log, and the receivers had been marked before they took the snapshot.
- **Open.**
- **Test:** `tests/bugs/manual/interrupted_restore_serves_partial_import.py`.
