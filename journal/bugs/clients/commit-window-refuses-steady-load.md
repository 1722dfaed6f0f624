# The client's commit window refused a load that the cluster sustained

The tester of `client-link-collapse.md`'s fix found it: with log delays of 120 to 240 ms, 3 to 27% of 8,000 commits a second failed. Before that fix none did.

**Cause.** The window took the log's jitter for a queue on the link. It also started at 512, and released its backlog in bursts that the primary refused.

**Fix.** The window sees only the latency of heartbeats, and starts fully open. The first change alone left 3% failing.

**Test.** `tests/bugs/manual/commit_window_refuses_steady_load.py`, and `a_slow_log_does_not_hold_commits_back`.

**Cost.** The first burst on a slow link overshoots before the window closes.
