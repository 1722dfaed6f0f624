# A failed query split an `atomic` block

- **Found by:** The Django tester.
- **Symptom:** A page fetch timed out and the error was caught. The debit was lost, the credit committed alone, and the block succeeded.
- **Cause:** SQLite rolls back on an I/O error. Django marks a block as broken only for a failed ORM write, and then exits silently.
- **Fix:** The connection remembers that the application has a transaction open. Once an error has ended it, every call fails until a rollback, or a commit, which fails too. `needs_rollback` is false for such a block, so its exit tries the commit and raises.
- **Test:** `tests/bugs/fixed/failed_read_splits_atomic_block.py`.
- **Cost:** See [the design](../../design/python-transactions-and-sessions.md).
