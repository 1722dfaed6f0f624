# A JDBC pool acknowledged writes that never committed

- **Found by:** a tester of the connectors.
- **Symptom:** After one `setAutoCommit(false)` or `rollback()` had failed, even with `SQLITE_BUSY`, a HikariCP connection's later writes succeeded, never committed, and held the write lock.
- **Cause:** [The fix for a failed `commit()`](jdbc-continues-after-failed-commit.md) began the transaction that the driver assumed. The pool records a mode only after a call succeeds, so it assumed autocommit mode and never reset the driver.
- **Fix:** Those calls succeed whenever a transaction is open afterwards, so the pool, the driver and SQLite agree. The exception is a `rollback()` after a write has committed alone behind `OR ROLLBACK`. It fails and begins nothing, as on a local file. A failed transaction was rejected: after its `rollback()`, the pool would still assume the wrong mode.
- **Test:** `jdbc_pool_loses_writes_after_failed_begin`. In `jdbc_mode_differs_after_error`, four steps now expect success, and two steps that must fail were added.
- **Cost:** A busy `setAutoCommit(false)` is reported by the first write, after a second wait.
