# An interrupted blob or nested write split its transaction

- **Found by:** The tester of the rules for failed transactions.
- **Symptom:** A progress handler cancelled the open of a writable blob, or a write in an SQL function. The error was caught, and the credit committed without the debit.
- **Cause:** A blob has no end event. A nested statement's code was not recorded, and the outer one failed with `SQLITE_ERROR`.
- **Fix:** A rollback requests the end event of each statement whose code causes rollbacks. The end event of a nested statement fails the transaction too.
- **Test:** `tests/bugs/fixed/interrupt_splits_transaction.py`.
- **Cost:** A rollback lists the connection's statements once.
