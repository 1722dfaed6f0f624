# With `autocommit=False`, statements committed alone after a failed commit

- **Found by:** a tester of the connectors.
- **Symptom:** A pooled SQLAlchemy connection on Python's own `sqlite3` paid three times, and reported each attempt as failed.
- **Cause:** `commit()` runs `COMMIT` and then `BEGIN`, which an error skips. SQLAlchemy sends no rollback then.
- **Fix:** After a failed `COMMIT`, the library finds the connection's Python object among the garbage collector's, and reads its `autocommit`. If that is `False`, it begins a transaction, as for JDBC.
- **Tried first:** Refusing a write with no `BEGIN` on a connection that had never used autocommit mode. For every language, that broke 13 tests whose programs rightly retry in that mode.
  For Python alone, a second tester showed that it erred both ways.
- **Test:** `sqlalchemy_pool_commits_statements_alone`, `sqlalchemy_setup_statement_disables_fix` and `python_autocommit_connection_stays_failed`.
- **Cost:** Such a failed `COMMIT` takes the interpreter's lock and lists all of its objects. Not measured. By reading, the search misses a connection that was open at `gc.freeze()`.
