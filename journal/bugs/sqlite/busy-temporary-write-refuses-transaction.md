# A busy write to a temporary table refused the next transaction

- **Found by:** [the tester of the savepoint observer](../../leads/tester-savepoint-observer.md).
- **Symptom:** With `autocommit_returning=1`, the next transaction's first write got `SQLITE_PERM`.
- **Cause:** With that parameter, a busy write outside a transaction was never reset, and its later reset could have undone that write.
- **Fix:** It is left running only if the file has the write lock, since only then does it decide when the file commits.
- **Test:** `busy_temporary_write_refuses_transaction`.
- **Cost:** None.
