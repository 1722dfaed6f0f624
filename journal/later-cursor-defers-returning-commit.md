# A later cursor defers the commit of a finished `RETURNING`

- **Found by:** the developer of [blob-close-loses-fts-commit.md](blob-close-loses-fts-commit.md), in `sqlite3VdbeHalt`. It predates that fix.
- **Symptom:** With `autocommit_returning=1`, a cursor on `PRAGMA journal_mode` is opened behind an unfinished `RETURNING`, and left at its row. The `RETURNING` finishes with no error, and no other connection has its rows.
- **Cause:** Only the last running write commits. The pragma counts as one, and opens no transaction, so `query_only` does not refuse it. By the source, the same holds for the `EXPLAIN` of a write, and a `RETURNING` on a temporary table passes the checks.
- **Fix:** No callback can turn `SQLITE_DONE` into an error, so the later cursor is refused, with no rollback: `PRAGMA journal_mode` at `SQLITE_FCNTL_PRAGMA`,
  and a write with rows on any database at its start event. Both apply only with `autocommit_returning=1`.
- **Cost:** They fail behind an unfinished `RETURNING` even if the application would have fetched all their rows first.
- **Still open** (`explain_defers_returning_commit`): `EXPLAIN` has no start event and no row event. A pragma of another database, or one that was prepared earlier, reaches no file's check.
- **Rejected**, and not built:
  - An interrupt at the pragma's start rolls back the `RETURNING`, even if the pragma would have ended first.
  - A commit from the end event, with `nVdbeWrite` lowered, could not report its failure to the `RETURNING`.
  - Failing the `RETURNING` at a row event, if such a cursor exists by then, misses one that is opened after the last row, as in the script. Only the commit follows that row.
  - Marking the later statement read-only writes two more private fields, and `EXPLAIN` has no event at which to do so.
- **Test:** `refuses_a_cursor_that_would_defer_the_commit_of_a_returning`, and `tests/bugs/manual/later_cursor_defers_returning_commit.py`.
