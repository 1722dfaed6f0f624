# An unfinished pragma hid a failed commit

- **Found by:** the computes' tester, from a lead about `incremental_vacuum`.
- **Promise:** A write transaction is acknowledged when it is durable.
- **Symptom:** After Python's `cursor = connection.execute("PRAGMA journal_mode=WAL")`, an autocommit `INSERT` and `commit()` succeeded. A takeover lost the row, and no later call failed. `journal_mode` with no value, `wal_checkpoint` and `incremental_vacuum` do the same.
- **Cause:** SQLite counts these pragmas as writes, and commits only when the last running write ends, here in `sqlite3_reset`, whose result drivers ignore. `find_early_result_refusal` refuses only a blob, and DML that returns rows.
- **Fix:** The write is refused at the write lock, even with `autocommit_returning=1`. Behind `incremental_vacuum`, which holds that lock already, it is refused as it starts. See [sqlite-statement-trace.md](../../design/sqlite-statement-trace.md).
- **Test:** `refuses_a_write_whose_commit_waits_for_an_unfinished_pragma`, and `tests/bugs/manual/unfinished_pragma_hides_failed_commit.py`.
