# `ROLLBACK` could not end a failed transaction

- **Found by:** The tester of the rules for failed transactions.
- **Symptom:** With a cursor open, after a retry that first used a virtual table, every statement gave `SQLITE_INTERRUPT`.
- **Cause:** The refusal of a nested statement set the interrupt flag, which SQLite clears only when no statement is running.
- **Fix:** In a failed transaction such a refusal counts as a failed call, whose flag is cleared at the end of the outermost statement.
- **Test:** `tests/bugs/fixed/rollback_is_interrupted.py`.
- **Cost:** After a refusal during a compilation, the schema is loaded again.
