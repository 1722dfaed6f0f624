# A journal that stays open makes a local commit fail

- **Found by:** the tester of cursors. It is a regression of [refused-commit-keeps-wal-changes.md](refused-commit-keeps-wal-changes.md): the script passes without that fix.
- **Promise:** Only a transaction that writes this and another named database is refused.
- **Symptom:** The attached database has `journal_mode=TRUNCATE` or `PERSIST`, and a cursor that has been open since before its last write. A transaction that locks it and changes only
  the local file gets `SQLITE_PERM`, on SQLite 3.40.1 and 3.55.0. Nothing is lost.
- **Cause:** `check_before_commit` takes an open journal for a change. In these modes, SQLite closes the journal only as it releases the shared lock.
- **Fix:** The journal must also begin with SQLite's magic number. The end of a transaction truncates it or zeroes its header, and the next one's first change writes the header again.
- **Cost:** None.
- **Test:** `persistent_journal_is_no_change`, and `tests/bugs/manual/persistent_journal_refuses_local_commit.py`.
