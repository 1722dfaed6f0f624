# A statement that got `SQLITE_BUSY` deferred another's commit

- **Found by:** the developer of [unfinished-explain-loses-commit.md](unfinished-explain-loses-commit.md), from a lead of its tester.
- **Promise:** A write transaction is acknowledged when it is durable.
- **Symptom:** A C program's `INSERT` got `SQLITE_BUSY` and was not reset. A second autocommit `INSERT` succeeded and was not committed.
- **Cause:** SQLite keeps the first statement running so that it can be retried, and commits when the last running write ends.
- **Fix:** The start of an outermost statement records whether another write is running with no row. The write lock is then refused. The retry still works.
- **Limit:** Like every [statement check](../../design/sqlite-statement-trace.md), it misses the first statement after the application sets a trace callback.
- **Cost:** One pass over the connection's statements for each autocommit statement that starts beside an open cursor. It was not measured.
- **Test:** `tests/bugs/fixed/busy_statement_defers_commit.py`.
