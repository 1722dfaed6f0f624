# JDBC commits each statement alone after a failed `commit()` with no `rollback()`

- **Found by:** The author of the rules for failed transactions.
- **Symptom:** Two retries of a payment both committed, and both reported a failure.
- **Cause:** A failed `COMMIT` ends the transaction, as on a local file. The driver still assumes one. `SQLITE_BUSY` from the `BEGIN IMMEDIATE` that ends its `commit()` and `rollback()` has the same effect.
- **Fix:** None. The library gets `commit;` and then a write. The shell sends the same, and so does JDBC itself in `setAutoCommit(true)`. Both then assume autocommit mode, and would stay in a failed transaction. That design was not built.
- **Test:** `tests/bugs/open/jdbc_continues_after_failed_commit.py`, which is expected to fail.
- **Cost:** None.
