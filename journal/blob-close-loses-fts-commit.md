# Closing a blob loses a finished `RETURNING` that feeds a full-text index

- **Found by:** the tester of refusals, in `4dffe88`. An earlier build keeps the rows.
- **Promise:** With `autocommit_returning=1`, results hold once the statement has finished without error, and a failed commit fails the next statement.
- **Symptom:** With no fault, Python opened a writable blob at the first row of an `INSERT ... RETURNING` whose trigger writes an FTS5 table. It fetched the other rows, and closed the blob. No call failed, and the rows were rolled back.
- **Cause, from the source:** Nothing refuses a blob behind a `RETURNING`, so the commit moves to `sqlite3_blob_close`, with no index too. The index then flushes with statements that look like outermost ones. A blob has no end event that sets `may_be_resetting`, so they are refused behind the closing blob.
- **Fix:** None yet.
- **Test:** `tests/bugs/open/blob_close_loses_fts_commit.py`.
- **The earlier fix stays:** its bug needs only an open blob and a plain write.
