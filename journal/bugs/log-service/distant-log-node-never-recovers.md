# A distant log node never recovered under load

- **Found by:** A tester.
- **Symptom:** At 11 MB/s of log and a round trip of 50 ms, a node with an empty disk stayed `loading` until the load stopped.
- **Cause:** The copy was slower than the log, and its source truncated the entries ahead of it.
- **Fix:** A running copy holds back its source's truncation, unless that disk is low or the copy stalls for 10 s. The copy's end is fixed, and Raft sends the rest. The script now recovers in 18 s.
- **Test:** `source_truncates_no_entry_that_a_running_copy_needs` in `porthold-log`, and `tests/bugs/manual/distant_log_node_never_recovers.py`.
- **Cost:** The source keeps more log during a slow copy.
