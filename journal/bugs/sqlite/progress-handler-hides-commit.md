# A committed write failed with `SQLITE_INTERRUPT`

- **Found by:** It was a known issue, for which a tester wrote a script.
- **Symptom:** A deadline passed while the commit waited for the log, so the application repeated a payment.
- **Cause:** SQLite calls the progress handler once more after the commit. Only the commits of SQL functions were recorded.
- **Fix:** Every commit is recorded. `SQLITE_INTERRUPT` or `SQLITE_NOMEM` after it becomes `SQLITE_IOERR_FSYNC`, and `porthold_last_error()` has the token.
- **Cost:** See [the design](../../design/sqlite-failed-transactions.md#cost).
- **Test:** `tests/bugs/fixed/progress_handler_hides_commit.py`, `write_reports_its_commit_wherever_a_progress_handler_stops_it` and `failed_allocation_neither_splits_a_transaction_nor_hides_its_commit`.
