# An interrupted restore leaves a disk with the commit ids of another history

- **Found by:** The tester of gaps, as a lead.
- **Symptom:** Of three marked disks, one was from after an earlier restore, and failed while the others copied its log. It was replaced, and the restore was repeated from the other two.
  A node then served none of the ids of 20 commits that its log had, so their resends could run again (C9).
- **Cause:** `forget_entries_after` gave an intact disk its source's id files before the source's entries. The disk stayed intact, with its own entries.
- **Fix:** An intact disk cuts its own files at the last common entry, which is right for both histories. A damaged one counts as lost until it has the entries.
- **Rejected, by reading:** Counting the intact disk as lost during the copy. Two such disks would exceed the failure budget.
- **Cost:** The node records the later ids again from the log.
- **Not covered, by reading:** An intact disk whose last common entry precedes the end of its import still takes the source's files.
- **Test:** `marked_disk_keeps_its_ids_if_the_copy_from_a_disk_of_a_later_restore_fails`.
