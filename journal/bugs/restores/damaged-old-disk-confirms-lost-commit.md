# A damaged log disk from before a restore confirms a lost commit

- **Found by:** the tester of archives.
- **Symptom:** After a marked restore, one log node started on its disk of the lost history, which had a damaged segment. It rejoined, although an intact one is refused.
  A primary loaded its commit ids there. The resend of a lost payment then returned its old LSN and did not run.
- **Cause:** `check_not_abandoned` tests only intact disks. A disk with a damaged segment is `Rebuilding`, but keeps its snapshot. If it shares an entry with the restored log,
  `copy_log` replaces only the later entries, so the id files of the lost history stay.
- **Fix:** Before a disk copies a restore that it has not joined, it drops its outcomes above what it shares with that log. It records the new ones from the copied entries.
- **Rejected, by reading:** Refusing the disk. An interrupted rebuild, and a rebuilt disk with damage before the gap, look the same.
- **Cost:** One manifest write in such a recovery.
- **Tests:** `damaged_disk_from_before_a_restore_drops_the_ids_of_the_lost_history` and `tests/bugs/manual/damaged_old_disk_confirms_lost_commit.py`.
