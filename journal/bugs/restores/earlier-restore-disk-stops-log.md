# A log disk from an earlier restore stops the log

- **Found by:** the tester of archives.
- **Symptom:** One copy was restored twice, and a log node then started on its disk from the first restore, which had seen more elections. It stayed `loading`, but so did
  the next log node that restarted, and commits stopped. Both logged "waiting for `porthold mark-restored`" with the old disk's name. Two variants ran once each:
  - After that advice was followed and all nodes were restarted, the log no longer had the second history, and the computes and page nodes failed.
  - If both other nodes had been rebuilt, and so had no mark, the log stopped without a restart. After one, the two current disks logged "delete its directory".
- **Cause:** Both restores add the same amount to the copy's term, so terms do not order them. Recovery takes the log with the highest last term as `best`,
  and `find_pending_gap` and `check_not_abandoned` judge the other disks by it.
- **Fix:** A restarted disk is abandoned if neither other node has joined its last restore, and either one of them is running or both have a restore that it lacks.
  Its node stays `loading` and says why. The others count it as a lost disk, so they recover without their restart records too. New marks on all three disks override the rule.
- **Rejected, by reading:** Counting it as down. A reboot of one other node would then stop the log.
- **Tests:** `disk_of_an_earlier_restore_counts_as_lost_despite_a_higher_term` and `tests/bugs/manual/earlier_restore_disk_stops_log.py`.
