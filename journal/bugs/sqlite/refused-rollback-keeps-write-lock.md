# The rollback of a large transaction over two databases keeps the write lock

- **Found by:** the tester of cursors, as a lead.
- **Promise:** A connection is usable after a rollback.
- **Symptom:** With default options, a transaction writes the database and an attached file, and fills the page cache. After its `ROLLBACK` under an open cursor,
  the next write fails with `SQLITE_IOERR_WRITE`, and then reads fail too. A later rollback [could keep its changes](failed-rollback-commits-later-changes.md).
- **Cause:** A rollback that has restored pages in the file sends `SQLITE_FCNTL_SYNC`, as a commit does. `check_commit` refused it, and SQLite then skips the end of the transaction.
- **Fix:** A refusal is not reported at that request if the header has its original change counter, which a commit increments and a rollback restores.
  It is still recorded, so phase two would fail. A request that names a super-journal is always refused, since SQLite would ignore that failure.
- **Cost:** Two reads of the header for each refusal. If one fails, the rollback fails with an I/O error.
- **Rejected:** `sqlite3_get_autocommit` as the test. It is true in the rollback of a failed `COMMIT`, and can be false in the commit of a backup.
- **Test:** `rollback_over_two_databases_releases_the_write_lock_under_a_cursor`. `refuses_the_first_commit_of_a_database_with_another_database` covers a file with no header yet.
