# Two more refused transactions commit in a WAL file

- **Found by:** the tester of cursors, from the cost in [refused-commit-keeps-wal-changes.md](refused-commit-keeps-wal-changes.md).
- **Promise:** A transaction that writes this and another named database is refused, since it could commit in only one.
- **Symptom:** The commit gives `SQLITE_PERM`, and the main WAL file has committed, in 3 of 3 runs. Either the attached database has inherited `journal_mode=OFF`,
  or an SQL function writes the file after an autocommit write of 5 MB. c5f2325 does the same.
- **Cause:** `check_before_commit` takes a database with no journal for unchanged. In the second case, a full page cache takes the exclusive lock before the file is written, and the commit has no start event.
- **Fixed** by [the removal of `allow_attach`](../../design/sqlite-no-attach.md). Before that, five changes were built, run on SQLite 3.40.1 against this script and `untraced_commit_keeps_wal_changes`, and undone. None closes a case completely.
  1. **Refusing `journal_mode=OFF` at the write lock**, after a nested `PRAGMA journal_mode`, passes the first case. It refuses two transactions that change only the local file and commit today:
     one with `BEGIN IMMEDIATE`, and one whose `DELETE` matches no row of this database. It also has both gaps of the next attempt.
  2. **Replacing `OFF` by `MEMORY` at the write lock** passes the first case, and those two transactions commit. The WAL file still commits if an authorizer denies the pragma, or if the mode is set after the lock:
     in a transaction, `PRAGMA journal_mode=OFF` fails for the WAL file, but has changed the attached database by then.
  3. **Refusing the write lock while another database has one** passes neither case, since both lock this database first. Nor does it stop an untraced commit after a large write.
     It refuses `BEGIN IMMEDIATE` and `BEGIN EXCLUSIVE` themselves, and a transaction that would be rolled back.
  4. **Running `check_before_commit` in every file method that can fail** changes no result. Once the exclusive lock is held, SQLite calls none of them between the write to the WAL file and that file's commit.
  5. **A commit hook**, set with the write lock, came closest. It calls the application's hook and keeps its argument, which `sqlite3_commit_hook` returns. The WAL file stays unchanged in the second case and after a new trace callback,
     and the transactions that attempts 1 and 3 refuse in error succeed. But the file commits if the application sets its own hook in the transaction, and under `journal_mode=OFF`.
     The refusal has the code `SQLITE_CONSTRAINT_COMMITHOOK`, which Python raises as `IntegrityError: constraint failed`, so both scripts fail on that instead.
     With no argument of its own, the hook found its file in a thread-local variable. That is wrong for a thread with two connections, and for a connection that changes threads.
- **Test:** `tests/bugs/fixed/unchecked_commit_keeps_wal_changes.py`.
