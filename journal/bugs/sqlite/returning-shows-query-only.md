# `query_only` reads 1 behind a `RETURNING` on an attached database

- **Found by:** the tester of hooks, from the cost in [returning-clears-query-only.md](returning-clears-query-only.md).
- **Symptom:** With `allow_attach=1` and `autocommit_returning=1`, `PRAGMA query_only` gives 1 behind an unfinished `RETURNING`, in 10 of 10 runs. The application never set it.
- **Cause:** SQLite compiles the flag's value into the statement. The tracer has set the flag, and `SQLITE_FCNTL_PRAGMA` goes only to the main database's file.
- **Fix:** At the pragma's row event, the tracer replaces the 1 with 0 if the flag is its own. No function of SQLite sets a column, so it writes the
  value's first field, and only if that field and `sqlite3_value_int64` both give 1.
- **Cost:** One more write to SQLite's private state. A pragma that is prepared behind the `RETURNING`, and first stepped after its end, needed [another fix](prepared-pragma-shows-query-only.md).
- **Test:** `query_only_has_the_value_of_the_application_behind_a_returning`, and `tests/bugs/manual/returning_shows_query_only.py`.
