# A restore of disks from two restores leaves the log nodes with different entries

- **Found by:** the tester of marks, from a lead of the tester of archives.
- **Symptom:** One copy was restored twice. A third restore, with new marks, used two log disks from the second and one from the first. Every node was `running`, but that one had
  other LSNs for the same entries, and acknowledged commits. Without the leader, the other node could not rejoin it, and the log stopped (L1, L8).
  If that disk had the longest log, the others appended its tail to theirs, and a read returned balances of both histories (B1, B4).
- **Cause:** Both restores add the same amount to the copy's term, so their first leaders usually have the same term. `find_last_common_entry` and Raft then take different entries for equal.
  `has_abandoned_restore` does not apply while all three disks have unused marks.
- **Fix:** Recovery compares the disks' committed gaps by their random epoch ids, whatever their terms and marks. A disk that differs from both others counts as lost, and its node stays `loading`.
  Its mark still completes the restore. If two disks differ and the third decides nothing, no node recovers. This also covers two starts of the same marked disks.
- **Rejected, by reading:** A random term increment. It helps neither existing disks nor two starts with the same marks, and the odd disk could still win.
- **Cost:** The operator must delete that disk.
- **Tests:** `restore_excludes_a_marked_disk_of_another_restore` and `tests/bugs/manual/mixed_restores_diverge_log.py`.
