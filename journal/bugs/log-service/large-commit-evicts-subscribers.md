# A large commit disconnects read-only subscribers

- **Found by:** a review of the ports' memory budgets.
- **Symptom:** A log node serves about 650 idle read-only subscribers. With 600 behind a commit of 4 MiB, it evicted 244.
- **Cause:** Each held parts of 32 KiB in four buffers, whatever the room in the share.
- **Fix:** A part or a batch has at most an eighth of what the share has free for each connection, and at least 1 KiB. A read-only gRPC socket queues 32 KiB instead of 128 KiB.
- **Test:** `tests/bugs/fixed/large_commit_evicts_subscribers.py`.
- **Cost:** Past about 100 read-only subscribers on a node, or 400 with the read-write token, each catches up in shorter messages. Nodes are unaffected.
