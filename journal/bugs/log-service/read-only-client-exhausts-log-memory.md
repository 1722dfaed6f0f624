# The read-only token ends every log node

- **Found by:** the tester of the clients and ports. Reading the other methods found the rest.
- **Symptom:** One connection with 1,000 unread `READ_COMMIT_IDS` calls aborts a log node that has 2 GiB.
- **Cause:** Each call built its whole reply, and nothing bounded the sum. The same held for exports, page sets, lineages and subscriptions. One request that declared a long payload allocated 1.5 GiB. Each forwarded call opened a connection to the leader, which counted as a node's.
- **Fix:** Every reply is charged before it is built. `READ_COMMIT_IDS` requires the read-write token. A follower forwards one read-only call for each connection, and the leader counts it as a reader. See [port-memory.md](../../design/port-memory.md).
- **Test:** `tests/bugs/fixed/read_only_client_exhausts_log_memory.py` and `unread_replies_exhaust_node_memory.py`.
- **Cost:** A client that is not a node gets a copy of each fragment, and its large replies wait in turn.
