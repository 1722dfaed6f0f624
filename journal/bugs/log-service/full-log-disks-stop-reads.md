# Two full log disks stopped `LATEST` and `MIN` reads

- **Found by:** A tester of the storage changes.
- **Symptom:** Another program filled the disks of the leader and of one follower. The log had no leader until there was space, so those reads timed out.
- **Cause:** A full leader always resigned. No successor could be elected, since a vote needs a new manifest file.
- **Fix:** A full leader stays while the reachable nodes with room are no majority. Its peers' reports lag, so it also stays for 500 ms after its disk became low, and takes no appends meanwhile.
- **What remains:** If that leader fails, or a peer's report takes longer, there is none until two nodes have space. Raft needs durable votes.
- **Test:** `tests/bugs/fixed/full_log_disks_stop_reads.py`.
- **Cost:** If only the leader's disk fills suddenly, commits wait up to 500 ms longer for its successor. A full leader that stays still writes epoch and retention records. Neither was measured.
