# A retried `RELEASE` committed half of a transaction

- **Found by:** A tester of the fix for interrupted savepoints.
- **Symptom:** A transaction began with `SAVEPOINT`, and wrote a full-text table. Its `RELEASE` was interrupted. A later write and a second `RELEASE` succeeded, without the earlier rows. SQLite 3.40.1 does so on a local database too.
- **Cause:** The interrupt fails the table's `xSync`, so SQLite rolls back, but leaves the savepoint open. The library handled that only for I/O errors.
- **Fix:** Any code at which SQLite can roll back fails the transaction of an outermost `RELEASE` that has not ended it.
- **Test:** `tests/bugs/fixed/interrupted_release_acknowledges_lost_rows.py`.
- **Cost:** An outermost `RELEASE` that is interrupted before it does anything cannot be retried either.
