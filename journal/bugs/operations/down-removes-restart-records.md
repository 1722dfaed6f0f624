# `porthold down` removes the restart records

- **Found by:** a review of the documents ([contradictions.md](../../design/contradictions.md), CON17).
- **Promise:** A restart of a log node's process needs only one other node.
- **Symptom:** After `porthold down`, two log nodes with intact disks stay `loading` until the third starts. After `fault kill` they serve. `porthold up` starts all three.
- **Cause:** `down` removes the records with the cluster's other shared memory.
- **Open,** with no attempt. Keeping the records would leave a file in `/dev/shm` for each log node of a deleted cluster, which
  `leaves_no_process_or_shared_memory_after_up_is_killed` forbids. A node whose disk is damaged, or whose `/dev/shm` is new, must still wait for both: nothing shows that its disk is current.
- **Test:** `tests/bugs/open/down_removes_restart_records.py`.
