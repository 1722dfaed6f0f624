# Clients with no token fill the kernel's receive queues

- **Found by:** the tester of the operator's tools, with each node in a cgroup at its memory rule.
- **Symptom:** 8,000 pipelining connections took a replica to 125% of its memory rule, and 16,000 read-only ones took a log node to 120%.
- **Cause:** No budget counted a socket's queues. One that is not read holds 128 KiB or more, and was charged as little as 8 KiB. A closed socket kept its send queue.
- **Fix:** Every port samples its sockets, and resets the largest connections of a share that exceeds its total. See [port-memory.md](../../design/port-memory.md#the-kernels-queues).
- **Test:** `tests/bugs/fixed/anonymous_clients_fill_receive_queues.py`, `closed_sockets_keep_unread_replies.py`, `tests/bugs/manual/method_matrix.py`, and Rust `unread_input_counts_for_its_share_and_is_freed_without_the_owner`.
- **Cost:** One thread for each port, which uses up to 3% of a core unless queues fill. A read-only connection to a compute sends at most about 128 KiB in a round trip.
  If the unread input of connections that have yet to authenticate fills their share, the oldest are reset. On a compute that takes about 300 full queues.
