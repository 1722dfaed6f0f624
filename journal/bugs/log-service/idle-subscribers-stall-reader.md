# A large commit stalls a reader in a nearly full share

- **Found by:** the tester of the ports' limits. It came with [smaller parts](large-commit-evicts-subscribers.md).
- **Symptom:** With a log node's read-only share nearly full of idle connections, a large commit stalled an embedded reader for 5.4 s. It took 0.7 s with parts of a fixed length.
- **Cause:** `MemoryAccount::choose_part_bytes` divided the share's free bytes among all of its connections, idle ones too, so a subscription got parts as small as 1 KiB.
- **Fix:** It divides by the number of subscriptions to records, if that is smaller. The longest query fell from 3.4-4.8 s to 0.4 s.
- **Test:** `tests/bugs/fixed/idle_subscribers_stall_reader.py`.
- **Cost:** None measured. A share that is nearly full of subscribers still gives each of them small parts.
