# A statement that is only compiled hides a rollback

- **Found by:** the developer of [sqlite-statement-trace.md](sqlite-statement-trace.md), as the remainder of that fix.
- **Symptom:** An `UPDATE`, `EXPLAIN PRAGMA table_list` and Python's `commit()` all succeed across one fetch timeout, and the update is lost. Only the next statement fails.
- **Cause:** The rollback is reported as the compiled statement starts. `EXPLAIN` has no start event, and the driver sends no `COMMIT` outside a transaction.
- **Open.** The compilation itself must fail. These were compared with SQLite's source, and none was built:
  - An interrupt: the parser stops before its next check, and each nested compilation clears it.
  - A new `BEGIN` as the nested query ends, so that the driver sends `COMMIT`: the query of the statistics has no trace event.
  - `sqlite3_result_error_nomem` in a nested statement: it would report a timeout as a lack of memory.
  - A write of the parser's error count: its offset varies between versions, and no way to locate it is known.
- **Test:** `tests/bugs/open/explain_hides_rollback.py`.
