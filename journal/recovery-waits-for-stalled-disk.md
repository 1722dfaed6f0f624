# A log node's recovery waits for a stalled disk

- **Found by:** the requests' tester, while stalling one disk at a time.
- **Promise:** A restarted log node with an intact disk and its restart record rejoins with one other node.
- **Symptom:** `log-0` missed 48 MiB, and started while the I/O on `log-2`'s segments was blocked. It stayed `loading` for the 25 s of the test, and nothing committed, although two nodes were healthy. Pausing or killing `log-2` ends the outage.
- **Cause:** A node answers `GetSummary` from memory. With both summaries, `try_recover` ignores the restart record, and each attempt copies from the same node: the last of those with the newest log.
- **Test:** `tests/bugs/open/recovery_waits_for_stalled_disk.py`.
