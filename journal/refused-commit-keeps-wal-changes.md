# A refused transaction commits in a main database that is a WAL file

- **Found by:** the tester of recent client changes, from [failed-queued-commit-keeps-wal-changes.md](failed-queued-commit-keeps-wal-changes.md).
- **Promise:** A transaction that writes two named databases is refused, since it could commit in only one.
- **Symptom:** A connection to a local WAL file attaches the database with `allow_attach=1`, and moves a row into it. `COMMIT` gives `SQLITE_PERM`,
  and the row is in neither database, in 3 of 3 runs. With a rollback journal the file keeps it. c5f2325 does the same.
- **Cause:** `check_commit` runs at `SQLITE_FCNTL_SYNC`, in the attached database's phase one. The WAL file has committed in its own phase one, which comes first.
- **Open.**
- **Test:** `tests/bugs/open/refused_commit_keeps_wal_changes.py`.
