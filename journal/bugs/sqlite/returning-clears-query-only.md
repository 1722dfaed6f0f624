# The end of a `RETURNING` clears the application's `query_only`

- **Found by:** the tester of SQLite modules. It is a regression of [blob-close-loses-fts-commit.md](blob-close-loses-fts-commit.md).
- **Symptom:** With `allow_attach=1` and `autocommit_returning=1`, `PRAGMA query_only=1` succeeds behind an unfinished `RETURNING`. Once that ends, the pragma reads 0, and a `DELETE` commits.
- **Cause:** The tracer has set the same flag, and learns of the pragma from `SQLITE_FCNTL_PRAGMA`, which goes only to the main database's file. `unblock_writes` then clears the flag.
- **Fix:** At the start event of such a pragma, the tracer clears its own flag and compiles the pragma again, which applies the application's value. If that fails, the flag stays set.
- **Cost:** Behind the unfinished `RETURNING`, a read of `query_only` through another file's schema still gives 1.
- **Test:** `returning_keeps_a_query_only_that_was_set_through_another_schema`, and `tests/bugs/manual/returning_clears_query_only.py`.
