# `query_only` reads 1 behind a `RETURNING` on an attached database

- **Found by:** the tester of hooks, from the cost in [returning-clears-query-only.md](returning-clears-query-only.md).
- **Symptom:** With `allow_attach=1` and `autocommit_returning=1`, `PRAGMA query_only` gives 1 behind an unfinished `RETURNING`, in 10 of 10 runs. The application never set it.
- **Cause:** SQLite compiles the flag's value into the statement. The tracer has set the flag, and `SQLITE_FCNTL_PRAGMA` goes only to the main database's file.
- **Open.**
- **Test:** `tests/bugs/open/returning_shows_query_only.py`.
