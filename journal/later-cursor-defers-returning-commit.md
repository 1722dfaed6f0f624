# A later cursor defers the commit of a finished `RETURNING`

- **Found by:** the developer of [blob-close-loses-fts-commit.md](blob-close-loses-fts-commit.md), in `sqlite3VdbeHalt`. It predates that fix.
- **Symptom:** With `autocommit_returning=1`, a cursor on `PRAGMA journal_mode` is opened behind an unfinished `RETURNING`, and left at its row. The `RETURNING` finishes with no error, and no other connection has its rows.
- **Cause:** Only the last running write commits. The pragma counts as one, and opens no transaction, so `query_only` does not refuse it. By the source, the same holds for the `EXPLAIN` of a write, and a `RETURNING` on a temporary table passes the checks.
- **Open.** No callback can turn `SQLITE_DONE` into an error. An interrupt could refuse the pragma, but would roll back the `RETURNING` too, and `EXPLAIN` has no start event. Neither was built.
- **Test:** `tests/bugs/open/later_cursor_defers_returning_commit.py`.
