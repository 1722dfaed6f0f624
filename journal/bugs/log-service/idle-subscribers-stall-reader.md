# A large commit stalls a reader in a nearly full share

- **Found by:** the tester of the ports' limits. It came with [smaller parts](large-commit-evicts-subscribers.md).
- **Symptom:** With a log node's read-only share nearly full of idle connections, a large commit stalled an embedded reader for 5.4 s. It took 0.7 s with parts of a fixed length.
- **Cause:** `MemoryAccount::choose_part_bytes` divides the share's free bytes among all of its connections, idle ones too, so a subscription gets parts as small as 1 KiB.
- **Fix:** Open, and not attempted. A larger minimum risks the evictions that the small parts prevent, which are worse. The division could count only subscriptions.
- **Test:** `tests/bugs/open/idle_subscribers_stall_reader.py`.
