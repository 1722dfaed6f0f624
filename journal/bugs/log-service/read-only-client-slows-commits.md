# The read-only token changes what commits depend on

- **Found by:** the tester of the clients and ports, by reading, for the reports. Reading every method found the rest.
- **Symptom:** A read-only client that reported a lag made the primary shorten its queue, and so refuse commits. It could also count as two starving subscribers, fetch with a commit's priority, take every slot for reads that wait for an LSN, and take every connection that an embedded primary or an operator needs.
- **Cause:** Only writes checked the token.
- **Fix:** Its reports are ignored, and its fetches have at most the priority of a read. It gets half of the waiting reads, and half of the clients' connections on the gRPC and admin ports.
- **Test:** `read_only_client_neither_reports_a_lag_to_the_writer_nor_reads_commit_ids`, `readers_leave_half_of_the_clients_connections`, and the `PageReads` cases of `tests/bugs/fixed/unread_replies_exhaust_node_memory.py`.
- **Cost:** The log no longer slows down for computes with the read-only token. They lag instead.
