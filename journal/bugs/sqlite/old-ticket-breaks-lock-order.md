# An abandoned attempt kept its turn at the write lock

- **Found by:** The SQLite tester.
- **Symptom:** A connection that had once got `SQLITE_BUSY_SNAPSHOT` later passed four earlier waiters.
- **Cause:** A connection kept its ticket until an attempt succeeded.
- **Fix:** A ticket is reused only if SQLite's busy handler has slept since the last attempt, which it does only before a repeat. An expiry by time would have cost a slow thread its turn.
- **Test:** `tests/bugs/fixed/old_ticket_breaks_lock_order.py`.
- **Cost:** None.
