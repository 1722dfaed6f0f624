# Closing a blob loses a finished `RETURNING` that feeds a full-text index

- **Found by:** the tester of refusals, in `4dffe88`. An earlier build keeps the rows.
- **Promise:** With `autocommit_returning=1`, results hold once the statement has finished without error, and a failed commit fails the next statement.
- **Symptom:** With no fault, Python opened a writable blob at the first row of an `INSERT ... RETURNING` whose trigger writes an FTS5 table. It fetched the other rows, and closed the blob. No call failed, and the rows were rolled back.
- **Cause, from the source:** Nothing refuses a blob behind a `RETURNING`, so the commit moves to `sqlite3_blob_close`, with no index too. The index then flushes with statements that look like outermost ones. A blob has no end event that sets `may_be_resetting`, so they are refused behind the closing blob.
- **Fix:** Two rules replace `may_be_resetting`.
  - From the first row of an autocommit write until its end, the connection has `query_only`, which only a start event lifts. SQLite itself then refuses every write that no check has seen, such as this blob.
  - A statement is part of the commit exactly while `sqlite3VtabInSync` holds. `private_state/` locates its fields with a virtual table on the scratch connection.
- **Cost:** A writable blob behind an unfinished `RETURNING`, or behind another autocommit blob, fails with `SQLITE_READONLY` and no reason.
- **Test:** `refuses_a_writable_blob_behind_an_unfinished_returning`, and `tests/bugs/manual/blob_close_loses_fts_commit.py`.
