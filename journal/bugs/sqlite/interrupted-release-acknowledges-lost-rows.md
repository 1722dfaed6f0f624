# A retried `RELEASE` committed half of a transaction

- **Found by:** A tester of the fix for interrupted savepoints.
- **Symptom:** A transaction began with `SAVEPOINT`, and wrote a full-text table. Its `RELEASE` was interrupted. A later write and a second `RELEASE` succeeded, without the earlier rows. SQLite 3.40.1 does so on a local database too.
- **Cause:** The interrupt fails the table's `xSync`, so SQLite rolls back, but leaves the savepoint open. The library handled that only for I/O errors.
- **Fix:** A `RELEASE` under which SQLite has rolled back fails its transaction. The first fix tested the result code, and [missed others](failed-flush-loses-acknowledged-writes.md).
- **Test:** `tests/bugs/fixed/interrupted_release_acknowledges_lost_rows.py`.
- **Cost:** None.
