# A log node that resumes from a memory snapshot is trusted

- **Found by:** the review of [the restart record](../../design/log-rejoin.md).
- **Symptom:** Two nodes commit while the third is down. One of the two is reverted, with its restart record, to a snapshot of its last process, and the other goes down.
  The reverted node and the third then serve a log without those commits, until a process that saw them reports.
- **Open.** No fix is known that keeps the failure budget. Both live nodes have exactly the state that they would have after a pause in which nothing was committed.
  Only waiting for the missing node after every pause or restart would tell the cases apart, so that one dead node and one pause would stop the log.
  A hypervisor's generation id could detect some reverts, but cannot be tested without a hypervisor, and was not tried.
- **Test:** `an_old_record_of_the_last_process_never_loses_commits`, which is expected to fail. It restarts the node on the reverted files.
