# Requests for the log's end stop commits

- **Found by:** the tester of the operator's tools, with each node in a cgroup at its memory rule.
- **Symptom:** With one worker and 500 read-only connections to each log node, 5 of 358 commits succeeded, and the leader changed. Per-page reads did the same more weakly.
- **Cause:** Only gRPC input was paced. Each framed connection had a turn between any two steps of an append.
- **Fix:** `pace_task` wraps every framed service of the read-only token, on log and page nodes. Together they get eight time slices before the worker polls its sockets.
- **Test:** `tests/bugs/fixed/log_end_requests_stop_commits.py`, in which all 258 commits then succeeded.
- **Cost:** Two reads of the clock and a semaphore for each poll of such a connection, and a task for each 100 us of their work. Other connections pay nothing.
