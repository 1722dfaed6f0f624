# A retry after `SQLITE_BUSY` succeeds with no commit

- **Found by:** the tester of the SQLite write lock's checks.
- **Promise:** A write transaction is acknowledged when it is durable, and a write behind one that got `SQLITE_BUSY` is refused.
- **Symptom:** Through the C API, an `INSERT` and then a `BEGIN IMMEDIATE` got `SQLITE_BUSY`, and neither was reset. The retry of the `INSERT` returned `SQLITE_DONE` in autocommit mode, and another connection saw no row.
- **Cause:** [The earlier fix](busy-statement-defers-commit.md) sets `has_busy_write` as a statement starts. `BEGIN` clears it, and a retry has no start event.
- **Fix:** `is_commit_deferred` reads each running write's result code, which is `SQLITE_BUSY` until its retry. It needs no start event.
- **Limit, from the source:** A retry is not checked if the `BEGIN IMMEDIATE` holds the write lock and was busy on another database.
- **Test:** `tests/bugs/fixed/busy_retry_defers_commit.py`.
