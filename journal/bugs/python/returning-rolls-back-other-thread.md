# A failed `RETURNING` rolled back another thread's inserts

- **Found by:** The Django tester.
- **Symptom:** On a shared autocommit connection, most acknowledged inserts of a second thread were lost.
- **Cause:** They joined the wheel's own transaction.
- **Fix:** Each call holds a lock of the connection.
- **Test:** `tests/bugs/fixed/returning_rolls_back_other_thread.py`.
- **Cost:** See [the design](../../design/python-transactions-and-sessions.md).
