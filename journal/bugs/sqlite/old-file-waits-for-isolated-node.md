# An old cluster file fails to open while its last unmoved log node does not serve

- **Found by:** the tester of restored tails.
- **Promise:** The database works while one log node has failed.
- **Symptom:** A SQLite process followed two log nodes to new addresses. While the third was isolated or `loading`, its open connections committed, but a new one by the same file timed out.
  While the third was paused, an open with `timeout_ms=5000` took 2.6 s. Before [this fix](../restores/copy-at-old-addresses-commits-to-original.md), each took under 0.1 s.
- **Cause:** The third node's admin port answers, so `reaches_same_log_blocking` asks for the gaps at the file's old addresses, and returns the error.
- **Fix:** The file finds the open compute if a log node at an address that both still use advertises most of the compute's current log addresses.
- **Cost:** None. A paused or stopped third node gives no answer: see [old-file-misses-open-compute.md](old-file-misses-open-compute.md).
- **Test:** `tests/bugs/fixed/old_file_waits_for_isolated_node.py`.
