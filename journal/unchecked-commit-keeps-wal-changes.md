# Two more refused transactions commit in a WAL file

- **Found by:** the tester of cursors, from the cost in [refused-commit-keeps-wal-changes.md](refused-commit-keeps-wal-changes.md).
- **Promise:** A transaction that writes this and another named database is refused, since it could commit in only one.
- **Symptom:** The commit gives `SQLITE_PERM`, and the main WAL file has committed, in 3 of 3 runs. Either the attached database has inherited `journal_mode=OFF`,
  or an SQL function writes the file after an autocommit write of 5 MB. c5f2325 does the same.
- **Cause:** `check_before_commit` takes a database with no journal for unchanged. In the second case, a full page cache takes the exclusive lock before the file is written, and the commit has no start event.
- **Open.**
- **Test:** `tests/bugs/open/unchecked_commit_keeps_wal_changes.py`.
