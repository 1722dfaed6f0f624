# A log node's recovery waits for a stalled disk

- **Found by:** the requests' tester, while stalling one disk at a time.
- **Promise:** A restarted log node with an intact disk and its restart record rejoins with one other node.
- **Symptom:** `log-0` missed 48 MiB, and started while the I/O on `log-2`'s segments was blocked. It stayed `loading` for the 25 s of the test, and nothing committed, although two nodes were healthy. Pausing or killing `log-2` ends the outage.
- **Cause:** A node answers `GetSummary` from memory. With both summaries, `try_recover` ignores the restart record, and each attempt copies from the same node: the last of those with the newest log.
- **Fix:** After a copy has timed out, the next attempt treats its source as down, and so uses the restart record. Of two equal logs, each attempt takes a random one, which also serves a node without a record.
- **Cost:** The rejoin still waits for that timeout of 10 s.
- **Test:** `tests/bugs/fixed/recovery_waits_for_stalled_disk.py`.
