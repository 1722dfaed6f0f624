# Two disks from before a restore serve beside a damaged current one

- **Found by:** The log service's developer, from a lead of the tester of gaps.
- **Symptom:** After a restore and a commit, every node but one log node started on its old directory. That log node's disk was damaged before the gap.
  The log served without the commit, although the third node had heard of it (L4), and that node asked for the deletion of its directory.
- **Cause:** [An earlier fix](damaged-restore-disk-stops-log.md) counted every damaged disk with an unlisted mark as abandoned, and dropped its observation. The other two disks may just be older.
- **Fix:** It counts as abandoned only if another node runs, or has a restore of its own and as many marks in its term. Otherwise its mark is pending, and every node stays `loading`.
- **Cost:** If all three nodes start together, a damaged disk of a marked copy stops an original that was never restored, [as an intact one does](marked-copy-disk-stops-original.md).
  So does a damaged disk of an abandoned restore that was marked more often. Deleting that disk ends the wait.
- **Not covered, by reading:** Old disks with a restore whose term another history's disk has raised since the copy.
- **Tests:** `damaged_marked_disk_keeps_two_disks_from_before_its_restore_loading` and `tests/bugs/manual/damaged_marked_disk_resumes_lost_history.py`.
