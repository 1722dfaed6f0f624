# A blob's failed commit was not reported

- **Found by:** The SQLite tester.
- **Symptom:** A blob write was lost in a takeover, and every Python call succeeded.
- **Cause:** Drivers ignore the result of `sqlite3_blob_close`, and the guard required the word `RETURNING`.
- **Fix:** Outside a transaction, a writable blob and any DML that returns rows, as under `count_changes`, are refused. Failing only the next statement would miss a program that has none.
- **Test:** `refuses_a_writable_blob_outside_a_transaction`, `refuses_count_changes_outside_a_transaction`.
- **Cost:** Such programs need `BEGIN` and `COMMIT`, or `autocommit_returning=1`.
