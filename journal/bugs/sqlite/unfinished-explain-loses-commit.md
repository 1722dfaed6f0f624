# An unfinished `EXPLAIN` loses an acknowledged write

- **Found by:** the tester of the SQLite statement checks, from the code.
- **Promise:** A write transaction is acknowledged when it is durable.
- **Symptom:** With an unfinished cursor on `EXPLAIN QUERY PLAN DELETE ...`, an autocommit `INSERT` and `commit()` succeed, and a crash loses the row. So they do behind an unfinished `PRAGMA journal_mode`, if the `INSERT` runs in an application's function, or is the first use of the file after `set_trace_callback`. All three predate `52dd766`.
- **Cause:** SQLite commits when the last running write ends, and counts the `EXPLAIN` of a write as one. `is_commit_deferred_by_pragma` looks only for the keyword `PRAGMA`, only for an outermost statement, and only from the trace callback. Each of the three writes takes the write lock, where any other running write that is at a row could be refused.
- **Fix:** `is_commit_deferred` covers `EXPLAIN`, and runs at the write lock. The trace callback runs it only if that lock is already held, as by `incremental_vacuum`.
- **Failed attempt:** `sqlite3_data_count` alone does not tell an unfinished pragma: the rows of `incremental_vacuum` have no column.
- **Cost:** Two more passes over the connection's statements for each autocommit write. It was not measured.
- **Test:** `refuses_every_autocommit_write_behind_an_unfinished_statement`, and `tests/bugs/manual/unfinished_explain_loses_commit.py`.
