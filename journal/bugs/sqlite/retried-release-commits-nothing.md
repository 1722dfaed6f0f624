# The retry of a failed `RELEASE` succeeds and commits nothing

- **Found by:** the [review of a changed assertion](../../design/changed-tests.md#review-of-the-test-edits-in-d27f2bca).
- **Symptom:** The `RELEASE` of an outermost savepoint is refused, or its commit times out. The connection still reports an open transaction, so the application
  repeats the `RELEASE` or sends `COMMIT`, which succeeds. The writes are lost.
- **Cause:** SQLite rolls back, and then restores the savepoint and the open transaction. It does so on a local file too, where a commit seldom fails.
- **Fix:** The end event of a `RELEASE` that failed with `SQLITE_PERM`, `SQLITE_IOERR` or `SQLITE_FULL` ends the transaction, as a failed `COMMIT` does.
- **Cost:** A `ROLLBACK TO` after it fails with "no such savepoint", as after any other I/O error in a write.
- **Test:** `failed_commit_of_a_release_leaves_no_transaction_to_retry` and `refused_transaction_commits_nothing_in_an_attached_wal_file`.
