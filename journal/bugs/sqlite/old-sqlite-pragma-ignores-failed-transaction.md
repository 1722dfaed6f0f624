# On SQLite 3.39, a pragma succeeded in a failed transaction

- **Found by:** The author of the rules for failed transactions.
- **Symptom:** `PRAGMA user_version=2` and the reads of the header succeeded while the failed transaction still had its lock.
- **Cause:** The library refuses a statement with an interrupt, for which these programs have no check before 3.40.
- **Fix:** On those versions a failure expires the prepared statements, and the five pragmas are refused as they compile.
- **Test:** `tests/bugs/fixed/old_sqlite_pragma_ignores_failed_transaction.py`.
- **Cost:** On 3.39, every statement is compiled again after a failed transaction.
