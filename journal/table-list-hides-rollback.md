# table_list_hides_rollback

- **Found by:** the tester of the SQLite fixes.
- **Symptom:** After one fetch timeout, only the second half of a transfer committed.
- **Cause:** The pragma connects each virtual table and drops the error of its nested read, which has rolled back the transaction.
- **Fix:** none yet.
- **Test:** `tests/bugs/open/table_list_hides_rollback.py`.
