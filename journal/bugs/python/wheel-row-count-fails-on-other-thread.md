# `rowcount` failed on another thread

- **Found by:** A tester of 0.5.0. It was a known issue.
- **Symptom:** In a transaction, reading it on another thread raised `ProgrammingError`.
- **Cause:** The property ran `SELECT 1` to wait for pending commits.
- **Fix:** SQLite now gets only durable changes, so the properties are deleted.
- **Test:** `tests/bugs/fixed/wheel_row_count_fails_on_other_thread.py`.
- **Cost:** None.
