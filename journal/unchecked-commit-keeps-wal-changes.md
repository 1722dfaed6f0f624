# Two more refused transactions commit in a WAL file

- **Found by:** the tester of cursors, from the cost in [refused-commit-keeps-wal-changes.md](refused-commit-keeps-wal-changes.md).
- **Promise:** A transaction that writes this and another named database is refused, since it could commit in only one.
- **Symptom:** The commit gives `SQLITE_PERM`, and the main WAL file has committed, in 3 of 3 runs. Either the attached database has inherited `journal_mode=OFF`,
  or an SQL function writes the file after an autocommit write of 5 MB. c5f2325 does the same.
- **Cause:** `check_before_commit` takes a database with no journal for unchanged. In the second case, a full page cache takes the exclusive lock before the file is written, and the commit has no start event.
- **Open.** These designs were compared with SQLite's source, and not built. They apply to `untraced_commit_keeps_wal_changes` too.
  - The commit hook is the only callback between the exclusive locks and a WAL file's phase one. A connection has one, and `sqlite3_commit_hook` would return the library's argument
    to the application, which may free it. A refusal would have the code `SQLITE_CONSTRAINT_COMMITHOOK`. With `journal_mode=OFF`, the hook could not tell a change from a lock either.
  - Refusing the first change while another database is locked fails transactions that would be rolled back, and misses a database that is locked later.
  - Refusing every locked database with `journal_mode=OFF` fails a `BEGIN IMMEDIATE` that changes only the local file, like [persistent-journal-refuses-local-commit.md](persistent-journal-refuses-local-commit.md).
- **Test:** `tests/bugs/open/unchecked_commit_keeps_wal_changes.py`.
