# A new trace callback hides a rollback

- **Found by:** the developer of [sqlite-statement-trace.md](sqlite-statement-trace.md), as the remainder of that fix.
- **Symptom:** A transaction sets a trace callback, and then rolls back under a temporary R-tree. The next `PRAGMA user_version` is old.
- **Cause:** The application's callback replaces the library's until the next lock, page read or SQL function, and this sequence has none.
- **Open.** No code of the library runs between the replacement and the wrong answer. Every other callback can be replaced too.
- **Rejected**, and not built:
  - A rollback hook that restores the tracer: `sqlite3_rollback_hook` would return the library's argument to a driver, which may free it as its own.
  - Restoring it at `SQLITE_FCNTL_PRAGMA`: that covers this script, but not a pragma from the driver's statement cache.
- **Test:** `tests/bugs/open/new_trace_callback_hides_rollback.py`.
