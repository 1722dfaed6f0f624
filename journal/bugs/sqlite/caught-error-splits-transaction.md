# The rest of a failed transaction committed alone

- **Found by:** A tester of Django. It holds for every driver.
- **Symptom:** A read timed out between a debit and a credit, the error was caught, and only the credit committed.
- **Cause:** SQLite rolls back at an I/O error and returns to autocommit mode. Python then sends its own `BEGIN`, and skips `commit()` and `rollback()`.
- **Fix:** The connection stays in a failed transaction, which refuses every use of the database until the application ends it.
- **Cost:** See [the design](../../design/sqlite-failed-transactions.md#cost).
- **Test:** `tests/bugs/fixed/caught_error_splits_transaction.py`, and `tests/vfs/failed_transactions.rs`.
