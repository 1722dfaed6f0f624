# `PRAGMA table_list` hid a rollback

- **Found by:** the tester of the SQLite fixes.
- **Symptom:** After one fetch timeout, only the second half of a transfer committed.
- **Cause:** The pragma connects each virtual table and drops the error of its nested read, which has rolled back the transaction.
- **Fix:** After a read error in an explicit transaction that has compiled the pragma, the next write fails once with `SQLITE_IOERR_WRITE`, even after a new `BEGIN`, which drivers send by themselves. An attached file is not told of the pragma, so there every read error in an explicit transaction counts.
- **Test:** `tests/bugs/fixed/table_list_hides_rollback.py`.
- **Cost:** That write also fails if the application did get the read error. Reads before it run outside the transaction.
