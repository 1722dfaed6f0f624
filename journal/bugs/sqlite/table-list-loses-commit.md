# `PRAGMA table_list` loses a transaction that Python then commits

- **Found by:** the failover tester, in the fix of [table-list-hides-rollback.md](table-list-hides-rollback.md).
- **Symptom:** An `UPDATE`, the pragma and `commit()` all succeed across one fetch timeout, and the update is lost. A confirmed commit must be durable.
- **Cause:** Only the next write reports the hidden rollback. Without one, the driver finds no open transaction, and sends no `COMMIT`.
- **Fix:** After an I/O error during a compilation in an explicit transaction, the next statement fails as it starts. That is normally the compiled one. See [sqlite-statement-trace.md](../../design/sqlite-statement-trace.md).
- **Test:** `rollback_that_the_compiler_ignores_fails_the_statement`, and `tests/bugs/manual/table_list_loses_commit.py`.
