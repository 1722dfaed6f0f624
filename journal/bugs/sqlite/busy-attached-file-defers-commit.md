# A write that an attached file left busy defers later commits

- **Found by:** listing the statements that can hold the write lock between calls, for [the default's refusals](../../design/sqlite-commit-timing.md). Release 0.4.0 has it, on SQLite 3.40.
- **Symptom:** An autocommit write takes the write lock, gets `SQLITE_BUSY` from an attached file, and is not reset. A write after a new trace callback then succeeds uncommitted.
  So does the first write's own retry, behind a cursor on `PRAGMA journal_mode`.
- **Cause:** Neither takes a lock, and neither has a start event.
- **Fix:** The end event resets the busy write, which releases the lock, and restores its result code. A retry starts from the beginning, with every check. SQLite 3.55 ends such a statement by itself.
- **Fixed later:** A write has no end event if it is the first statement after a change of the trace callback, or a retry. A blob, an untraced write and a retry behind a cursor then
  succeeded uncommitted. In a transaction, its reset undid the writes that had succeeded since, as on a local file. Taking the write lock now
  [requests the end event](../../design/sqlite-commit-timing.md), which resets a busy write in a transaction too.
- **Fixed last:** In a transaction that already had the write lock, an untraced busy write called no method of the file. The reset also undid later writes with no new trace callback:
  with `autocommit_returning=1`, and after a busy write to a temporary table, whose statement savepoint covers every database. 36 of the script's 48 cases lost rows on SQLite 3.40.
  SQLite reports each statement savepoint to the transaction's virtual tables, and an application cannot replace those. So the write lock adds one (`savepoint_observer.rs`), which requests the end event.
  That event resets a busy write whether or not the file is locked. An untraced one that precedes the lock is still unobserved, so the lock is refused until it is reset.
- **Cost:** The library builds SQLite's private `VTable`, whose first fields a probe checks. It assumes that the array of tables grows by five, and [replaces](observer-leaks-table-array.md) one that has fewer than three free elements.
- **Found in [review](../../leads/tester-savepoint-observer.md):** SQLite reserves an element, calls a table's `xBegin`, and then appends the table. If `xBegin` took the lock, the observer used the last element,
  and SQLite wrote past the array (`virtual_table_begin_overflows_array.py`). The observer now leaves room for that table. A SQLite without virtual tables had no observer, and lost rows in 5 of 16 cases on 3.41.2. It is now refused.
- **That review's leads were real.** A failed `sqlite3_close` removes the observer, and a lock that `xSync` takes gets none. In both, an untraced busy write then made `COMMIT` succeed without two rows
  (`unobserved_transaction_loses_writes.py`). The array cannot be extended while SQLite walks it, so the tracer records what covers the transaction's writes. The commit is refused if the callback
  was replaced at any time without an observer, whatever removed it. An `xBegin` that also wrote another virtual table still overflowed the array after three tables, where SQLite alone needs four.
- **That refusal lost a write**, as [its review](../../leads/tester-serving-path.md) found. `sqlite3_close_v2` removes the observer and the callback too, and with `autocommit_returning=1` an unfinished cursor commits after it,
  where Python reports no error. With that option only a `COMMIT` or `RELEASE` is now refused, since busy writes outside a transaction already behave as on a local file.
- **Rejected** for that, and not built: refusing each commit after a new trace callback fails correct programs. Wrapping the locks of attached files misses a file that is attached while the checks are suspended.
  A write to a real virtual table would reset `changes()`.
- **Rejected**, and not built: `query_only` would fail the retry of `BEGIN IMMEDIATE`, and an interrupt would end the connection's other cursors.
- **Test:** `tests/bugs/fixed/busy_attached_file_defers_commit.py`, `unobserved_busy_write_loses_commit.py` and `untraced_busy_write_undoes_later_writes.py`.
