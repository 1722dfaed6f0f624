# JDBC committed each statement alone after a failed `commit()` with no `rollback()`

- **Found by:** The author of the rules for failed transactions.
- **Symptom:** Two retries of a payment both committed, and both reported a failure.
- **Cause:** A failed `COMMIT` ends the transaction, as on a local file. The driver still assumes one. `SQLITE_BUSY` from its `BEGIN IMMEDIATE` had the same effect, and so had a `rollback()` after `OR ROLLBACK`.
- **Fix:** The library [reads the Java stack](../../design/jdbc-transactions.md) after such an error, and puts the connection in the mode that the driver assumes.
- **Test:** `tests/bugs/fixed/jdbc_continues_after_failed_commit.py`, and `jdbc_mode_differs_after_error.py` with 11 sequences.
- **Cost:** One dependency, `jni-sys`. The transaction that follows a failed `BEGIN IMMEDIATE` is deferred, so its write can get `SQLITE_BUSY`.
