# A forked worker kept a crashed primary's role

- **Found by:** The SQLite tester.
- **Symptom:** After the primary was killed, `role=primary` was refused for good, because it had forked a `multiprocessing` worker.
- **Cause:** The child held the log's socket open, so the leader saw silence and not the end of the connection.
- **Fix:** A fork handler in `porthold-net` replaces the child's copy of each socket with `/dev/null`. That covers embedded computes too.
- **Test:** `tests/bugs/fixed/crash_unnoticed_with_forked_child.py`.
- **Cost:** One system call for each socket in a fork. A child still inherits a socket whose TCP handshake is in progress.
