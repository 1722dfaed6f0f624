# After a failed commit, each retry of JDBC paid and reported a failure

- **Found by:** A tester of the drivers.
- **Symptom:** After one failover, JDBC and Python's `autocommit=False` committed each statement alone, and PDO began no other transaction.
- **Cause:** A failed `COMMIT` ends the transaction, so the `ROLLBACK` of the driver failed, and it skipped its `BEGIN` or kept its own flag set.
- **Fix:** One `ROLLBACK` succeeds after a failed commit. The connection stays in autocommit mode until then, for programs that send none.
- **Cost:** None measured. A JDBC program that goes on without `rollback()` still commits each statement alone.
- **Test:** `jdbc_retry_pays_repeatedly.py`, `pdo_stays_in_transaction.py` and `wheel_retry_pays_repeatedly.py` in `tests/bugs/fixed`, and `one_rollback_succeeds_after_a_failed_commit`.
