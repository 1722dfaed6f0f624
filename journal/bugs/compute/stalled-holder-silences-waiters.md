# A holder that waited for the log silenced its replica's waiters

- **Found by:** A tester.
- **Symptom:** A holder pipelined 100 MiB during a pause of the log. A waiter on its replica was dropped as silent, and lost its position.
- **Cause:** The holder's session waited for room in the log's queue, so the primary stopped reading the replica's shared connection.
- **Fix:** A holder sends no commit while 32 MiB of its earlier ones have no outcome. Only it appends during its hold, so the primary's queue never fills. Credits on the connection would have needed a new message. A heartbeat for a busy session is dropped.
- **Test:** `tests/bugs/fixed/stalled_holder_silences_waiters.py`.
- **Cost:** A holder has 32 MiB in flight instead of 64. A client of 0.5.0 still blocks the connection.
