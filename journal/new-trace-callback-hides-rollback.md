# A new trace callback hides a rollback

- **Found by:** the developer of [sqlite-statement-trace.md](sqlite-statement-trace.md), as the remainder of that fix.
- **Symptom:** A transaction sets a trace callback, and then rolls back under a temporary R-tree. The next `PRAGMA user_version` is old.
- **Cause:** The application's callback replaces the library's until the next lock, page read or SQL function, and this sequence has none.
- **Open.** No code of the library runs between the replacement and the wrong answer. Every other callback can be replaced too.
- **Test:** `tests/bugs/open/new_trace_callback_hides_rollback.py`.
