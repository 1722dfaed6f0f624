# With `autocommit=False`, statements committed alone after a failed commit

- **Found by:** a tester of the connectors.
- **Symptom:** A pooled SQLAlchemy connection on Python's own `sqlite3` paid three times, and reported each attempt as failed.
- **Cause:** `commit()` runs `COMMIT` and then `BEGIN`, which an error skips. SQLAlchemy sends no rollback then.
- **Fix:** After a failed `COMMIT`, a write with no `BEGIN` starts a failed transaction, whose `rollback()` restores the mode. SQLite's calls do not show the driver's mode, so the rule needs Python 3.12 and a connection that has run only pragmas outside transactions.
  The same rule for every language was tried. It broke 13 tests whose programs rightly retry in autocommit mode.
- **Test:** `sqlalchemy_pool_commits_statements_alone`.
- **Cost:** Such a connection with `isolation_level=None` must send `ROLLBACK` or `BEGIN` before its next write. A connection that ran a query before it set `autocommit=False` keeps the bug, unless it is the wheel's.
