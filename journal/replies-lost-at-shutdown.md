# `SIGTERM` dropped the replies of applied commits

- **Found by** a check of other systems' bug reports, on a link of 50 Mbit/s.
- **Cause:** the port closed once every reply had reached the kernel. The client's next request then reset the connection, which discarded the unsent ones.
- **Fix:** the port also waits, within its 2 s, until the client's machine has acknowledged them.
- **Test:** `tests/bugs/fixed/shutdown_resets_unread_reply.py`. The original, `manual/replies_lost_at_shutdown.py`, needs the node to start a read within 10 ms. On a busy machine it often has not: the connection then ends cleanly after the earlier replies, and the script fails.
- **Cost:** a client that is cut off or does not read can delay the exit by those 2 s.
