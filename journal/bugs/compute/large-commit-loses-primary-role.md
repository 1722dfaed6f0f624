# A primary loses its role during a large commit

- **Found by:** the tester of recent client changes, from a lead of the tester of keepalive.
- **Promise:** A running primary keeps its role when the log's leader changes.
- **Symptom:** A commit of 24 MB crosses a link of 2 MB/s, and the log's leader pauses for 3 to 4 s at a time. A candidate took over in 14 of 14 runs, and the commit got `UNKNOWN`.
  An idle primary kept its role through six pauses, in 3 of 3 runs.
- **Cause:** `exchange_packets` doubles its silence timeout after each call that was silent inside one batch. At the third pause it is 1.6 s,
  and a new leader assumes a writer for only 1 s. Twelve runs ended at the third or fourth pause.
  The other two ended at the first, as did 2 of 23 runs with a single pause. A second cause fits them: the leader hears a writer once for each whole fragment, which had 1 MiB, and heartbeats
  queue behind it. Below 1 MB/s, a writer was so reported as inactive with no fault at all.
- **Fix:** During the time that the doubling adds, the writer asks the other nodes for a status, and reconnects once one answers as the leader.
  A stalled link to the same leader keeps its call, and so its partial batch. An append's fragments have 64 KiB.
- **Failed attempt:** Fragments of 64 KiB for every request broke large searches for ids, since a call's first request must fit one fragment.
- **Cost:** Two more connections in each such silence. The leader copies an append of 64 KiB to 1 MiB once more.
- **Limits:** [A much slower link](slow-fragment-deposes-primary.md) still deposed the primary. By the source, a writer that is cut off from a leader that stays,
  or whose forwarding follower pauses, still waits for the doubled timeout. Six such cuts deposed none in 3 runs.
- **Tests:** `writer_stays_active_during_a_large_commit`, `writer_finds_each_new_leader_inside_a_large_commit` and `tests/bugs/manual/large_commit_loses_primary_role.py`.
