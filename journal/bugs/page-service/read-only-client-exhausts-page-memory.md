# The read-only token ends every copy of a shard

- **Found by:** the tester of the clients and ports.
- **Symptom:** 24 connections with 8,000 unread fetches each abort a page node that has 1 GiB.
- **Cause:** A session whose socket was blocked still ran all of its jobs, up to 64 MiB of replies, and nothing bounded the sum. Each `ListPages` and `CopyRuns` call also took a thread and megabytes.
- **Fix:** The jobs of a blocked session are postponed, and each request and reply is charged. Listings wait in turn. `CopyRuns` requires the read-write token. See [port-memory.md](../../design/port-memory.md).
- **Test:** `tests/bugs/fixed/read_only_client_exhausts_page_memory.py` and `unread_replies_exhaust_node_memory.py`.
- **Cost:** About 7% of a page node's CPU for the fetches of a client that is not a node.
