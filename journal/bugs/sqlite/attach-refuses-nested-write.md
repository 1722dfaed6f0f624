# A write fails if it opens a blob and writes from inside

- **Found by:** the tester of SQLite modules. It is a regression of [nested-write-defers-commit.md](nested-write-defers-commit.md): the script passes without that fix.
- **Promise:** Local files can be attached, and a write is refused as deferred only if it would commit as another cursor closes.
- **Symptom:** With default settings and any database attached, even `:memory:`, each autocommit `INSERT` into a table of sqlite-vec 0.1.9 fails with "could not update rowids position".
  With `autocommit_returning=1`, so does its `INSERT ... RETURNING`, with nothing attached. Nothing commits.
- **Cause:** sqlite-vec runs an `UPDATE` while it has a writable blob open, both inside `xUpdate`. `may_suspend_write` holds for more than two schemas, or a statement with rows,
  so `check_file` checks that `UPDATE`. `is_commit_deferred` then counts the blob, although the outer statement is still executing and commits both.
- **Fix:** A nested write is checked only while the lock's owner has returned a row, or a write awaits a retry after `SQLITE_BUSY`.
- **Test:** `executing_write_can_open_a_blob_and_run_a_nested_write`, and `tests/bugs/manual/attach_refuses_nested_write.py`. In both, an SQL function does what sqlite-vec does.
