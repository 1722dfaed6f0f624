# A late flush of a full-text index lets a refused transaction commit in a WAL file

- **Found by:** the tester of cursors. [The fix](refused-commit-keeps-wal-changes.md) of the general case misses it.
- **Promise:** A transaction that writes this and another named database is refused, since it could commit in only one.
- **Symptom:** After `BEGIN EXCLUSIVE`, a connection writes its main WAL file, and then an attached FTS5 table with `content=''` and `columnsize=0`. `COMMIT` gives `SQLITE_PERM`,
  and the WAL file has committed, on SQLite 3.40.1 and 3.55.0. c5f2325 does the same.
- **Cause:** The index writes its first page in `xSync`. At the start event of `COMMIT`, `check_before_commit` therefore finds no open journal, and the exclusive lock is not requested again.
- **Fix:** If the exclusive lock is held and another named database has a write transaction, a statement that a virtual table runs in `xSync` is refused at its start event if it writes this database.
  That fails the commit before any phase one, and rolls it back. Waiting for an open journal would miss the flush of a row with no term, which has only one write.
- **Cost:** One compilation for each statement of a flush in that state. A flush whose writes would change no byte is refused too.
  It needs the trace callback, so `untraced_commit_keeps_wal_changes` applies.
- **Test:** `refused_index_flush_commits_nothing_in_an_earlier_wal_file`, and `tests/bugs/manual/late_index_flush_keeps_wal_changes.py`.
