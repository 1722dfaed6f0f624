# A failover split an `atomic` block

- **Found by:** The Django tester.
- **Symptom:** Each query that failed in a failover, and was caught, raised the sum of the balances by one transfer.
- **Cause:** That of [the failed read](failed-read-splits-atomic-block.md).
- **Fix:** The connection remembers that the application has a transaction open. Once an error has ended it, every call fails until a rollback, or a commit, which fails too. The tester's script needed a query that read a pending commit, which SQLite no longer gets. The test kills the block's own node instead, and `python/tests/test_faults.py` has the concurrent load.
- **Test:** `tests/bugs/fixed/failover_splits_atomic_block.py`.
- **Cost:** See [the design](../../design/python-transactions-and-sessions.md).
