# With `sqlite3_prepare`, the first write failed with `SQLITE_SCHEMA`

- **Found by:** The tester of the last fixes. No release had the bug.
- **Symptom:** A connection's first `INSERT` after `SAVEPOINT` failed, although no schema had changed. With a trace callback, so did the first after `BEGIN`.
- **Cause:** The [fix for `ROLLBACK TO`](rollback-to-empties-database.md) restarted the first write even if the load of the schema had given SQLite the page count. A legacy statement does not restart itself.
- **Fix:** A read of page 1 under an earlier lock makes the restart unnecessary, so it is omitted.
- **Test:** `tests/bugs/fixed/legacy_prepare_fails_first_write.py`.
- **Cost:** None. A legacy statement still gets `SQLITE_SCHEMA` if it is a write that makes the connection's first read of page 1, as `PRAGMA user_version=3` can. After `SAVEPOINT`, the tables would otherwise be at risk.
