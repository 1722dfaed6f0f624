# `serialize()` hid the rollback of its transaction

- **Found by:** A tester of the SQLite library.
- **Symptom:** Half of a transfer committed, and no call failed.
- **Cause:** Python ignores the failure of its first `sqlite3_serialize`. The library had rolled back in that call, and took the error for reported.
- **Fix:** No error counts as reported. A failed transaction lasts until the application ends it.
- **Cost:** See [the design](../../design/sqlite-failed-transactions.md#cost).
- **Test:** `tests/bugs/fixed/serialize_hides_rollback.py`.
