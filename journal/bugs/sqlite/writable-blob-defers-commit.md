# A write behind a writable blob succeeds with no commit

- **Found by:** the drivers' tester. 0.3.0 does the same.
- **Promise:** A write transaction is acknowledged when it is durable. The caveat of `autocommit_returning=1` covers only the blob's own writes.
- **Symptom:** With that parameter and an open writable blob, a plain autocommit `INSERT` succeeded, and the `ROLLBACK` of a later transaction removed its row. Python's `blobopen` is writable by default.
- **Cause:** SQLite commits when the last running write ends, on a local file too, and a writable blob is one. `is_commit_deferred` does not refuse the second write. It looked for a statement at a row, and a blob's has no column.
- **Fix:** A running write with no SQL text counts as suspended, so the second write is refused. That is also its cost.
- **Test:** `tests/bugs/fixed/writable_blob_defers_commit.py`.
