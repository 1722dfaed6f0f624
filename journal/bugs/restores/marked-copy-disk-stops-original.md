# One log disk of a marked copy stops its original

- **Found by:** the tester of marks.
- **Symptom:** A cluster that was never restored started all its nodes, one of them on the log disk of a marked copy. No node left `loading` (L2). Both current log nodes logged
  "this disk is from before the restore at lsn=17: delete its directory", although only they had the last commits.
- **Cause:** `has_abandoned_restore` needs another node that runs, or a restore on both other disks. So the copy's higher term makes it `best`, and `check_not_abandoned` refuses the others.
  The disks alone look like two old ones after a real restore. Only the page nodes' observations differ.
- **Left open in 0.4.0.** The message now names both cases. In 99c7249, two disks that their restart records proved current outweighed the third.
  That was undone, since [old directories then resumed a lost history](old-directories-resume-lost-history.md).
- **No safe rule, by reading:** The same files result from a real restore on other machines, if two of its nodes then get the old disks and the old addresses.
  There the restored disk alone has the last commits. A rule that starts the original would lose them, so the operator must choose: stop the copy's node, or delete its disk.
- **Test:** `tests/bugs/fixed/marked_copy_disk_stops_original.py`.
- **Fixed in 0.5.0** by [incarnations](../../design/incarnations.md). The script is now in `tests/bugs/fixed`.
