# A failed savepoint split a SQLAlchemy transaction

- **Found by:** The Django tester.
- **Symptom:** After a timeout in `begin_nested`, `engine.begin()` committed the credit without the debit.
- **Cause:** SQLite rolled everything back, and `sqlite3` began a new transaction for the next write.
- **Fix:** The connection remembers that the application has a transaction open. Once an error has ended it, every call fails until a rollback, or a commit, which fails too.
- **Test:** `tests/bugs/fixed/failed_savepoint_splits_sqlalchemy_transaction.py`.
- **Cost:** See [the design](../../design/python-transactions-and-sessions.md).
