# An untraced pragma reads the header of a failed commit

- **Found by:** the [tester of statement ends](../../leads/tester-statement-ends.md), in 8 of 108 combinations of a failed commit and a next statement.
- **Symptom:** A commit fails under an open cursor, and the application then sets a trace callback. `PRAGMA user_version` returns the uncommitted value,
  and does not report a failure that a reset has hidden.
- **Cause:** [The earlier fix](failed-commit-shows-its-header.md) needs the start event, and the pragma calls no file method.
- **Fix:** The failure expires every prepared statement, and no pragma compiles until the cursors are closed. So no valid statement can read the header alone.
- **Rejected**, and not built: an interrupt, which would also stop `porthold_last_error()`; and restoring the callback as a pragma compiles, which misses a cached statement.
- **Test:** `untraced_pragma_reads_no_header_of_a_failed_commit`.
