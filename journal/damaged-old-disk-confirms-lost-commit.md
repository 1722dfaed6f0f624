# A damaged log disk from before a restore confirms a lost commit

- **Found by:** the tester of archives.
- **Symptom:** After a marked restore, one log node started on its disk of the lost history, which had a damaged segment. It rejoined, although an intact one is refused.
  A primary loaded its commit ids there. The resend of a lost payment then returned its old LSN and did not run.
- **Cause:** `check_not_abandoned` tests only intact disks. A disk with a damaged segment is `Rebuilding`, but keeps its snapshot. If it shares an entry with the restored log,
  `copy_log` replaces only the later entries, so the id files of the lost history stay.
- **Open.** A fix to try: refuse such a disk too, or drop its snapshot. A node that was interrupted in a rebuild after the restore must still continue.
- **Test:** `tests/bugs/open/damaged_old_disk_confirms_lost_commit.py`.
