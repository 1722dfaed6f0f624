# An unmarked copy redirected commits to the original

- **Found by** the tester of the client's changes, as the rest of `client-of-copy-commits-to-original.md`.
- **Cause:** the log keeps its last writer's address, which `READONLY`, `INFO` and `CLUSTER.NODES` passed on.
- **Fix:** they do so only if the log's leader has that address in its cluster file, or the writer has connected to it. The address stays in the status, since one without it means a writer with a lease.
- **Test:** `tests/bugs/fixed/unmarked_copy_redirects_to_original.py`.
- **Cost:** a primary that was added or moved after the leader started is not named until it has connected to that leader.
