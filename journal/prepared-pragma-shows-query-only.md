# A `PRAGMA query_only` that was prepared behind a `RETURNING` reads 1

- **Found by:** the tester of cursors, from the cost in [returning-shows-query-only.md](returning-shows-query-only.md).
- **Symptom:** With `allow_attach=1` and `autocommit_returning=1`, the pragma is prepared behind an unfinished `RETURNING`, and first stepped after its end. It gives 1, in 3 of 3 runs.
  The application never set it. c5f2325 gives 0.
- **Cause:** SQLite compiles the tracer's flag into the statement. `handle_row` corrects the row only while the commit is pending.
- **Open.**
- **Test:** `tests/bugs/open/prepared_pragma_shows_query_only.py`.
