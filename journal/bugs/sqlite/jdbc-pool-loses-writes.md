# A JDBC pool acknowledged writes that never committed

- **Found by:** a tester of the connectors.
- **Symptom:** After one `setAutoCommit(false)` or `rollback()` had failed, even with `SQLITE_BUSY`, a HikariCP connection's later writes succeeded, never committed, and held the write lock.
- **Cause:** [The fix for a failed `commit()`](jdbc-continues-after-failed-commit.md) began the transaction that the driver assumed. The pool records a mode only after a call succeeds, so it assumed autocommit mode and never reset the driver.
- **Fix:** Those calls succeed whenever a transaction is open afterwards, so the pool, the driver and SQLite agree. `rollback()` with no transaction succeeds too, and `OR ROLLBACK` fails a transaction that the driver began, so that no write commits alone before it.
  The first fix let such a `rollback()` fail, as on a local file, and a second tester lost writes through the pool again. A failed transaction was rejected: after its `rollback()`, the pool would still assume the wrong mode.
  A third showed that the text of a `BEGIN` does not tell who sent it, so the Java stack now does.
- **Test:** `jdbc_own_begin_hides_committed_writes`, `jdbc_rollback_hides_committed_writes`, `jdbc_own_begin_stays_failed`, `jdbc_pool_loses_writes_after_failed_begin` and `jdbc_failed_rollback_leaves_autocommit`. In `jdbc_mode_differs_after_error`, five steps now expect success.
- **Cost:** A busy `setAutoCommit(false)` is reported by the first write, after a second wait. Each `BEGIN` in a Java process takes a stack trace, except the driver's cached test. Not measured.
