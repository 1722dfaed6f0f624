# A timeout under `sqlite3_table_column_metadata` ended a transaction

- **Found by:** the computes' tester, in a test of [the fix for statistics](statistics-timeout-ends-transaction.md).
- **Promise:** A write transaction is one atomic commit.
- **Symptom:** On a new connection, `BEGIN`, that call (APSW's `table_exists`) with the page nodes paused, and a debit all succeeded. The debit outlived `ROLLBACK`.
- **Cause:** The call loads the schema with no parser, and ignores a failed query of `sqlite_stat1`. `ffi/open_file.rs` remembers such a rollback only while `is_compiling` is true.
- **Fix:** The query of the statistics is recognized by its first column, with or without a parser, and its error [defers the rollback](explain-hides-rollback.md).
- **Test:** `read_error_outside_a_statement_fails_the_commit`, and `tests/bugs/manual/metadata_timeout_ends_transaction.py`.
