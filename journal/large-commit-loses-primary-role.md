# A primary loses its role during a large commit

- **Found by:** the tester of recent client changes, from a lead of the tester of keepalive.
- **Promise:** A running primary keeps its role when the log's leader changes.
- **Symptom:** A commit of 24 MB crosses a link of 2 MB/s, and the log's leader pauses for 3 to 4 s at a time. A candidate took over in 14 of 14 runs, and the commit got `UNKNOWN`.
  An idle primary kept its role through six pauses, in 3 of 3 runs.
- **Cause:** `exchange_packets` doubles its silence timeout after each call that was silent inside one batch. At the third pause it is 1.6 s,
  and a new leader assumes a writer for only 1 s. Twelve runs ended at the third or fourth pause.
  The other two ended at the first, on a busy machine, and c5f2325 fails the script without any doubling. That cause is unknown.
  A single pause, during a commit of 8 to 24 MB, deposed the primary in 2 of 23 further runs, 1.45 s after it had found the leader silent.
- **Open.**
- **Test:** `tests/bugs/open/large_commit_loses_primary_role.py`.
