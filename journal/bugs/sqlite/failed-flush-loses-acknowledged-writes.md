# A failed write of pending terms lost acknowledged writes

- **Found by:** A review of the fixes for an interrupted `SAVEPOINT` and `RELEASE`, with a sweep of 1,344 combinations of a statement, a table and a fault.
- **Symptom:** A transaction committed rows that its full-text index lacked, or only the writes after a failed `RELEASE`. A `COMMIT` that had committed reported `SQLITE_INTERRUPT`.
- **Cause:** Both fixes tested for a few result codes, and an authorizer, a length limit or a commit hook gives others. Both also needed an end event, which a trace callback that is set in the transaction removes.
- **Fix:** The savepoint observer reports the rollback under a `RELEASE`, whatever the code is. Each code with which the terms' write can fail fails the transaction. The observer asks for an end event at a savepoint, a release and a commit.
- **Test:** `tests/bugs/fixed/failed_flush_loses_acknowledged_writes.py`, of whose 160 cases 35 were wrong, and `release_that_a_commit_hook_rejects_fails_its_transaction` in Rust.
- **Cost:** After a write to a virtual table, `SQLITE_TOOBIG`, `SQLITE_FULL`, `SQLITE_AUTH` and `SQLITE_READONLY` end the transaction, and not only the statement.
