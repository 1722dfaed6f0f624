# A timeout under `sqlite_stat1` ended a transaction with no error

- **Found by:** the computes' tester, by failing each fetch of a new connection's first transaction in turn.
- **Promise:** A write transaction is one atomic commit, and a read transaction is a snapshot.
- **Symptom:** With the page nodes paused, `BEGIN`, a debit and `rollback()` all succeeded, and the debit was committed.
- **Cause:** A connection loads the schema as it compiles its first statement, and again after a migration. The nested query of `sqlite_stat1` or `sqlite_stat4` fails, which rolls back and restores autocommit, and `sqlite3InitOne` ignores the result of `sqlite3AnalysisLoad`. No outer statement is running, so `FailedStatements` keeps no error.
- **Fix:** After an I/O error during a compilation in an explicit transaction, the next statement fails as it starts. That is normally the compiled one. See [sqlite-statement-trace.md](../../design/sqlite-statement-trace.md).
- **Test:** `rollback_that_the_compiler_ignores_fails_the_statement`, and `tests/bugs/manual/statistics_timeout_ends_transaction.py`.
