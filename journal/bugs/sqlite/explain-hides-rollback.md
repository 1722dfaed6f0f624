# A statement that is only compiled hides a rollback

- **Found by:** the developer of [sqlite-statement-trace.md](../../design/sqlite-statement-trace.md), as the remainder of that fix.
- **Symptom:** An `UPDATE`, `EXPLAIN PRAGMA table_list` and Python's `commit()` all succeed across one fetch timeout, and the update is lost. Only the next statement fails.
- **Cause:** The rollback is reported as the compiled statement starts. `EXPLAIN` has no start event, and the driver sends no `COMMIT` outside a transaction.
- **Rejected**, after a comparison with SQLite's source:
  - An interrupt: the parser stops before its next check, and each nested compilation clears it.
  - A new `BEGIN` as the nested query ends, so that the driver sends `COMMIT`: the query of the statistics has no trace event.
  - `sqlite3_result_error_nomem` in a nested statement: it would report a timeout as a lack of memory.
  - A write of the parser's error count: its offset varies between versions, and no way to locate it is known.
- **Fix:** A read whose error SQLite ignores returns `SQLITE_ABORT`, which does not roll back. These are the queries of the statistics, and those under `PRAGMA table_list`.
  The transaction stays open and complete, so the driver sends `COMMIT`. That or any other next statement fails and rolls back, except that `ROLLBACK` succeeds.
- **Cost:** In a transaction that has compiled `PRAGMA table_list`, or on an attached file, a timeout in a virtual table's constructor is reported as `SQLITE_ABORT`.
- **Test:** `read_error_outside_a_statement_fails_the_commit`, and `tests/bugs/manual/explain_hides_rollback.py`.
