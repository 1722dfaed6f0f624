# `sqlite_dbpage` showed a lost commit's counters

- **Found by:** A tester of the SQLite library.
- **Symptom:** The header had a page count of 26, and 2 was durable.
- **Cause:** A read that differed only in the header's counters did not wait.
- **Fix:** A pending page count or freelist waits. SQLite gets the durable change counter, and the VFS adds the difference to what it writes.
- **Cost:** See [the design](../../design/sqlite-group-commit.md#no-pending-byte-reaches-sqlite).
- **Test:** `tests/bugs/fixed/page_table_shows_lost_counters.py` and `page_count_of_a_lost_commit_is_not_read`.
