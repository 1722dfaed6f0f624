# The end of a `RETURNING` clears the application's `query_only`

- **Found by:** the tester of SQLite modules. It is a regression of [blob-close-loses-fts-commit.md](blob-close-loses-fts-commit.md).
- **Symptom:** With `allow_attach=1` and `autocommit_returning=1`, `PRAGMA query_only=1` succeeds behind an unfinished `RETURNING`. Once that ends, the pragma reads 0, and a `DELETE` commits.
- **Cause:** The tracer has set the same flag, and learns of the pragma from `SQLITE_FCNTL_PRAGMA`, which goes only to the main database's file. `unblock_writes` then clears the flag.
- **Fix:** None yet.
- **Test:** `tests/bugs/open/returning_clears_query_only.py`.
