# On SQLite 3.39, `ROLLBACK` confirmed a lost commit

- **Found by:** A tester of the SQLite library.
- **Symptom:** A transaction counted the rows of a lost commit, and its `ROLLBACK` succeeded.
- **Cause:** The library failed `ROLLBACK` by an interrupt, which 3.39 does not check in that statement.
- **Fix:** SQLite gets no byte of a commit that is not durable: the read waits. `ROLLBACK` has nothing to confirm.
- **Cost:** See [the design](../../design/sqlite-group-commit.md#no-pending-byte-reaches-sqlite).
- **Test:** `tests/bugs/fixed/old_sqlite_rollback_confirms_lost_commit.py`, on conda-forge's SQLite 3.39.4.
