# An unmarked copy redirected commits to the original

- **Found by** the tester of the client's changes, as the rest of `client-of-copy-commits-to-original.md`.
- **Cause:** the log keeps its last writer's address, which `READONLY`, `INFO` and `CLUSTER.NODES` passed on.
- **Fix:** they do so only if the log's leader has that address in its cluster file, or the writer has connected to it. The address stays in the status, since one without it means a writer with a lease.
- **Test:** `tests/bugs/fixed/unmarked_copy_redirects_to_original.py`.
- **Later:** a refused promotion still passed the address on. It now uses `LogStatus::get_primary_address` too. Test: `refused_promotion_names_no_unconfirmed_address`.
- **Review,** by a developer who did not write it: `lagging_and_empty_nodes_receive_what_outlives_truncation` ignores `is_writer_address_unconfirmed`. That field is new, and depends on whether the writer has reconnected to the current leader. Every field that was compared before still is, the address included, so the test is as strict.
- **Cost:** a primary that was added or moved after the leader started is not named until it has connected to that leader.
