# A copy's process wrote to an original that ran 0.5.0

- **Found by:** A tester of the fix of [attached-copy-commits-to-original](attached-copy-commits-to-original.md).
- **Symptom:** With an unmarked copy's cluster file, and the copy's node down, `DELETE` emptied the original on the same machine.
- **Cause:** A node of protocol version 7 sends no fingerprint, and the reader then compared no address.
- **Fix:** The reader asks such a node for `CLUSTER.NODES`, which must list it at the address in the cluster file. The write lock asks on one socket, and opens its own while that is still open.
- **Cost:** Against 0.5.0, one more round trip for each connection, and a second handshake for the write lock. A reader whose file has an alias or a proxy for the node is refused until the node is upgraded.
- **Test:** `tests/bugs/fixed/copy_attaches_to_version_7_node.py`, and `tests/bugs/manual/copy_attaches_to_released_original.py` with the released binary.
