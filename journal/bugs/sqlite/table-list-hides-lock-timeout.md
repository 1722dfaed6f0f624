# `PRAGMA table_list` hid a lock timeout

- **Found by:** the computes' tester.
- **Promise:** A write transaction is one atomic commit.
- **Symptom:** The log was paused while `PRAGMA table_list` followed `BEGIN`. The pragma, a debit and `rollback()` all succeeded, and the debit was committed.
- **Cause:** The pragma ignores the failure of a virtual table's nested query, which has restored autocommit. `record_failure` remembers that only for `SQLITE_IOERR_READ` under a snapshot. Here the transaction's first lock failed, with `SQLITE_IOERR_LOCK`.
- **Fix:** After an I/O error during a compilation in an explicit transaction, the next statement fails as it starts. That is normally the compiled one. See [sqlite-statement-trace.md](../../design/sqlite-statement-trace.md).
- **Test:** `tests/bugs/fixed/table_list_hides_lock_timeout.py`.
