# A queued script lost `SQLITE_FULL`

- **Found by:** The SQLite tester.
- **Symptom:** A full database gave `SQLITE_ERROR`.
- **Cause:** `VfsError::TooLarge` was converted to `Invalid`.
- **Fix:** It becomes an SQL error with `SQLITE_FULL`.
- **Test:** `tests/bugs/fixed/queue_loses_full_code.py`.
- **Cost:** Not measured.
