# An interrupt hid the commit of a script

- **Found by:** a review of the manual's caveats.
- **Symptom:** `SELECT porthold_execute(..)` failed with `SQLITE_INTERRUPT`, and the script had committed.
- **Cause:** SQLite checks for an interrupt after the function has returned.
- **Fix:** As a statement that has committed ends, that code is replaced by `SQLITE_IOERR_FSYNC`. SQLite's message stays `interrupted`. See [sqlite-statement-trace.md](../../design/sqlite-statement-trace.md).
- **Test:** `interrupt_after_a_function_has_committed_reports_the_commit`, and `tests/bugs/fixed/interrupt_after_script_commit.py`.
