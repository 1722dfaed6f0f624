# A close in an exit handler aborted the host

- **Found by:** The SQLite tester.
- **Symptom:** `sqlite3_close` or a commit in `atexit` or a key destructor gave `SIGABRT`.
- **Cause:** glibc destroys Tokio's thread-local context first, and entering it panics.
- **Fix:** Such waits run on a new thread, and the VFS uses `try_with` for its own thread-locals.
- **Test:** `tests/bugs/fixed/close_in_exit_handler_aborts.py`.
- **Cost:** Not measured.
