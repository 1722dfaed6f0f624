# A write that an attached file left busy defers later commits

- **Found by:** listing the statements that can hold the write lock between calls, for [the default's refusals](../../design/sqlite-commit-timing.md). Release 0.4.0 has it, on SQLite 3.40.
- **Symptom:** An autocommit write takes the write lock, gets `SQLITE_BUSY` from an attached file, and is not reset. A write after a new trace callback then succeeds uncommitted.
  So does the first write's own retry, behind a cursor on `PRAGMA journal_mode`.
- **Cause:** Neither takes a lock, and neither has a start event.
- **Fix:** The end event resets the busy write, which releases the lock, and restores its result code. A retry starts from the beginning, with every check. SQLite 3.55 ends such a statement by itself.
- **Fixed later:** A write has no end event if it is the first statement after a change of the trace callback, or a retry. A blob, an untraced write and a retry behind a cursor then
  succeeded uncommitted. In a transaction, its reset undid the writes that had succeeded since, as on a local file. Taking the write lock now
  [requests the end event](../../design/sqlite-commit-timing.md), which resets a busy write in a transaction too.
- **Limit:** If an explicit transaction already has the write lock, an untraced write that gets `SQLITE_BUSY` calls no method of the file. It behaves as on a local file
  (`tests/bugs/open/untraced_busy_write_undoes_later_writes.py`). A fix would wrap the locks of each attached file, and request the end event when one is busy.
- **Rejected**, and not built: `query_only` would fail the retry of `BEGIN IMMEDIATE`, and an interrupt would end the connection's other cursors.
- **Test:** `tests/bugs/fixed/busy_attached_file_defers_commit.py` and `unobserved_busy_write_loses_commit.py`.
