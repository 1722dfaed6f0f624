# A later cursor defers the commit of a finished `RETURNING`

- **Found by:** the developer of [blob-close-loses-fts-commit.md](blob-close-loses-fts-commit.md), in `sqlite3VdbeHalt`. It predates that fix.
- **Symptom:** With `autocommit_returning=1`, a cursor on `PRAGMA journal_mode` is opened behind an unfinished `RETURNING`, and left at its row. The `RETURNING` finishes with no error, and no other connection has its rows.
- **Cause:** Only the last running write commits. The pragma counts as one, and opens no transaction, so `query_only` does not refuse it. By the source, the same holds for the `EXPLAIN` of a write, and a `RETURNING` on a temporary table passes the checks.
- **Fix:** No callback can turn `SQLITE_DONE` into an error, so the later cursor is refused, with no rollback: `PRAGMA journal_mode` at `SQLITE_FCNTL_PRAGMA`,
  and a write with rows on any database at its start event. Both apply only with `autocommit_returning=1`.
- **Cost:** They fail behind an unfinished `RETURNING` even if the application would have fetched all their rows first.
- **Open until** the promise became [the timing of a local file](../../design/sqlite-commit-timing.md) (`explain_defers_returning_commit`): `EXPLAIN` has no start event and no row event. A pragma of another database, or one that was prepared earlier, reaches no file's check.
- **Failed attempt**, run on SQLite 3.40.1 and undone: an interrupt at each row event of the `RETURNING`, if another write is at a row.
  With three rows, it gives `SQLITE_INTERRUPT` instead of a false success, for both cursors of the script. The script still fails: its cursors are opened after the only row's event, and only the commit follows that.
  It also rolls back a `RETURNING` whose later cursor is closed one row later, which commits today. An event does not tell whether its row is the last.
- **Rejected**, and not built:
  - An interrupt at the pragma's start rolls back the `RETURNING`, even if the pragma would have ended first.
  - A commit from the end event, with `nVdbeWrite` lowered, could not report its failure to the `RETURNING`.
  - Marking the later statement read-only writes two more private fields, and `EXPLAIN` has no event at which to do so.
- **Test:** `refuses_a_cursor_that_would_defer_the_commit_of_a_returning`, and `tests/bugs/manual/later_cursor_defers_returning_commit.py`.
