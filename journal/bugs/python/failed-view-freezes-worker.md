# A failed view froze the reads of its worker

- **Found by:** The Django tester.
- **Symptom:** After one exception inside `iterator()`, the worker served one snapshot to every client.
- **Cause:** A traceback kept the cursor alive, and SQLite takes no new snapshot while a statement is unfinished.
- **Fix:** The connection reads an unfinished cursor's rows into memory before its next transaction, for raw cursors too. A transaction that a request leaves open is closed.
- **Test:** `tests/bugs/fixed/failed_view_freezes_worker.py`.
- **Cost:** The next statement reads the cursor's remaining rows.
