# A greenlet with no write lock blocked the other writers

- **Found by:** a tester of the fix for gevent. No release had the bug.
- **Symptom:** An uncommitted write to a temporary table, or to another cluster's database of the same name, gave other greenlets `SQLITE_BUSY`.
- **Cause:** The wheel took every write for a holder of the lock, and kept one queue for each name.
- **Fix:** It asks the extension after such a write, and keeps one queue for each database id and name.
- **Test:** `greenlet_without_lock_blocks_writers`.
- **Cost:** One pragma for each write transaction in a process that has imported `greenlet`. Not measured.
