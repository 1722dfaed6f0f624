# One log disk of a marked copy stops its original

- **Found by:** the tester of marks.
- **Symptom:** A cluster that was never restored started all its nodes, one of them on the log disk of a marked copy. No node left `loading` (L2). Both current log nodes logged
  "this disk is from before the restore at lsn=17: delete its directory", although only they had the last commits.
- **Cause:** `has_abandoned_restore` needs another node that runs, or a restore on both other disks. So the copy's higher term makes it `best`, and `check_not_abandoned` refuses the others.
  The disks alone look like two old ones after a real restore. Only the page nodes' observations differ.
- **Fix:** Two disks that their restart records prove current outweigh a third with a restore that they lack, as a running node does. They would also continue if that node were down.
- **Limit:** Without those records, as after a reboot, the disks equal two old ones beside the only disk of a real restore, and old page directories would agree with them. To start could lose commits.
  So the nodes stay `loading` until the operator deletes a side, and the message now names both cases.
- **Tests:** `current_disks_start_beside_a_disk_of_a_marked_copy` and `tests/bugs/manual/marked_copy_disk_stops_original.py`.
