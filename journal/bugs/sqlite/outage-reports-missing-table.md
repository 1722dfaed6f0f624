# An outage of the log read as a missing table

- **Found by:** A tester of the SQLite library.
- **Symptom:** A query of a new table failed with `no such table`.
- **Cause:** After such an error `schemaIsValid` locks the file to check the cached schema, and ignores the failure of that lock.
- **Fix:** A file method that fails under a compilation which has already failed replaces the parser's code and message.
- **Cost:** See [the design](../../design/sqlite-failed-transactions.md#cost).
- **Test:** `tests/bugs/fixed/outage_reports_missing_table.py`, and `failed_check_of_the_schema_reports_no_missing_table`.
