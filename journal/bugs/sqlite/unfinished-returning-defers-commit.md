# An unfinished `RETURNING` defers the commit of a plain write

- **Found by:** the tester of the SQLite write lock's checks.
- **Promise:** A write transaction is acknowledged when it is durable. The caveat of `autocommit_returning=1` covers only the statement that returns rows.
- **Symptom:** With that parameter, Python fetched one of two rows of an `INSERT ... RETURNING`. A plain autocommit `INSERT` then succeeded, and the `ROLLBACK` of a later transaction removed its row.
- **Cause:** SQLite commits when the last running write ends, on a local file too. The second write shares the write lock, and `RunningWrite::may_defer_commit` counts only `PRAGMA` and `EXPLAIN`.
- **Fix:** Any write that is between two rows counts, so the second one is refused.
- **Test:** `tests/bugs/fixed/unfinished_returning_defers_commit.py`.
- **Cost:** A loop that writes for each returned row must fetch the rows first, or use a transaction.
