# An unfinished pragma gets `BEGIN IMMEDIATE` refused

- **Found by:** the tester of the SQLite statement checks, by comparing builds.
- **Promise:** Behind an unfinished pragma, only a write outside `BEGIN` and `COMMIT` is refused.
- **Symptom:** After `cursor = connection.execute("PRAGMA journal_mode=WAL")`, `BEGIN IMMEDIATE` fails with `SQLITE_PERM` and `interrupted`. Before `52dd766`, the transaction committed if it reused the cursor.
- **Cause:** `check_file` takes `BEGIN IMMEDIATE` for an autocommit write, since it starts in autocommit mode and opens a write transaction. It needs no check: SQLite fails a `COMMIT` while a write is unfinished.
- **Fix:** `is_commit_deferred` does not count `BEGIN` as a write that needs a commit.
- **Test:** `explicit_transaction_begins_behind_an_unfinished_pragma`, and `tests/bugs/manual/unfinished_pragma_refuses_begin.py`.
