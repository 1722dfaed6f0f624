# A `RETURNING` write that feeds a full-text index is lost

- **Found by:** the drivers' tester, in `c3111af`. The script passes on 0.3.0.
- **Promise:** A write transaction is one durable commit, and `autocommit_returning=1` allows `RETURNING` outside a transaction.
- **Symptom:** With no fault, Python fetched one row of an `INSERT ... RETURNING` whose trigger writes an FTS5 table, and closed the cursor. No call failed, and the rows were rolled back. With apsw, one inserted row is enough, and FTS4, a direct insert into the index and `count_changes` do the same.
- **Cause, from the source:** `sqlite3_reset` commits, and the index then flushes with statements of its own. No other statement is executing, so `handle_start` takes them for outermost ones. The `RETURNING` statement still has a row, so `is_commit_deferred` refuses them, which fails the commit.
- **Fix:** `sqlite3_reset` sends the end event before it commits. No write is refused behind a `RETURNING` that has had that event, or whose event a new trace callback may have hidden.
- **Test:** `reset_of_returning_commits_the_writes_of_a_virtual_table`, and `tests/bugs/manual/returning_with_fts_loses_commit.py`.
