# A pool's `close()` failed after a successful commit

- **Found by:** a tester of the connectors.
- **Symptom:** With `transaction_mode=IMMEDIATE`, a restart of the primary made HikariCP's `close()` raise `SQLITE_IOERR_WRITE`, so a retry loop paid twice.
- **Cause:** `commit()` begins another transaction, and the pool's `setAutoCommit(true)` commits it. That empty transaction had lost its lock.
- **Fix:** `setAutoCommit(true)` succeeds if no statement has started since the `BEGIN`.
- **Test:** Two cases of `jdbc_mode_differs_after_error`. The tester's own script depends on timing.
- **Cost:** None measured.
