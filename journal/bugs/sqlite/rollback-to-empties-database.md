# `ROLLBACK TO` dropped every table

- **Found by:** The tester of the rules for failed transactions.
- **Symptom:** `SAVEPOINT a; PRAGMA user_version=3; ROLLBACK TO a; RELEASE a` on a new connection committed an empty schema. A local file loses its tables too.
- **Cause:** SQLite's `btreeBeginTrans` sets `BTS_INITIALLY_EMPTY` before it reads the header, from the page count of its previous transaction. A rollback to the savepoint that began the transaction then formats the file. The sources of 3.39.2 and 3.55.0 both do so.
- **Fix:** A request for the write lock returns `SQLITE_SCHEMA`, if a savepoint may have begun the transaction and SQLite has just read page 1 for the first time. `sqlite3_step` runs the statement again, with the page count known. A read during the open would miss an attached file, and one that another connection fills later.
- **Test:** `tests/bugs/fixed/rollback_to_empties_database.py`, and `rollback_to_the_first_savepoint_keeps_the_tables`.
- **Cost:** One more compilation and shared lock, at most once for each connection. A statement that needs no schema, such as that pragma, is the only kind affected. With the legacy `sqlite3_prepare` it returns that `SQLITE_SCHEMA`, as after a change of the schema.
