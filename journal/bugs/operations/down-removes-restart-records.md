# `porthold down` removed the restart records

- **Found by:** a review of the documents ([contradictions.md](../../design/contradictions.md), CON17).
- **Promise:** A restart of a log node's process needs only one other node.
- **Symptom:** After `porthold down`, two log nodes with intact disks stayed `loading` until the third started. After `fault kill` they served.
- **Cause:** `down` removed the records with the cluster's other shared memory.
- **Fix:** `down` keeps them, so it equals any other stop of the processes. A temporary cluster, and one that ends with its foreground `up`, still leave nothing.
- **No fix after a reboot.** Only the disks outlive it, and a disk that was copied back from an earlier clean stop has the same bytes as a current one.
  Two such disks would lose the commits of the third ([the proof](../../design/reverted-log-nodes.md)). Saving the record in the cluster's directory has the same fault.
- **Test:** `tests/bugs/fixed/down_removes_restart_records.py`.
- **Cost:** A cluster that is deleted after `down` leaves 4 KiB in `/dev/shm` for each log node, until a reboot.
