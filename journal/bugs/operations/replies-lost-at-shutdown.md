# `SIGTERM` dropped the replies of applied commits

- **Found by** a check of other systems' bug reports, on a link of 50 Mbit/s.
- **Cause:** the port closed once every reply had reached the kernel. The client's next request then reset the connection, which discarded the unsent ones.
- **Fix:** the port also waits, within its 2 s, until the client's machine has acknowledged them.
- **Test:** `tests/bugs/fixed/shutdown_resets_unread_reply.py`. The original is `fixed/replies_lost_at_shutdown.py`.
- **A wrong test:** the original sent `SIGTERM` 10 ms after its read, which starts only once the commits before it are durable. After a slower `fsync` the read was never taken: every commit that took effect had its reply, and none after the read took effect. It now signals at the first byte of the read's reply. It then failed 3 of 3 runs before the fix, and passed 6 of 6 after it.
- **Review,** by a developer who wrote neither test: `shutdown_resets_unread_reply` forces the same cause and fails before the fix (4,072 of 65,536 bytes). It checks no commit's reply, so it is narrower than the original, which therefore stays.
- **Cost:** a client that is cut off or does not read can delay the exit by those 2 s.
