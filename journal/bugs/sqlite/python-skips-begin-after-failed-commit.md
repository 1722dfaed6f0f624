# With `autocommit=False`, statements committed alone after a failed commit

- **Found by:** a tester of the connectors.
- **Symptom:** A pooled SQLAlchemy connection on Python's own `sqlite3` paid three times, and reported each attempt as failed.
- **Cause:** `commit()` runs `COMMIT` and then `BEGIN`, which an error skips. SQLAlchemy sends no rollback then.
- **Fix:** The module finalizes its own `BEGIN` at once, and keeps an application's in its statement cache. That shows the mode. A failed `COMMIT` in it leaves a failed transaction, which `rollback()` ends.
- **Tried first:** Refusing a write with no `BEGIN` on a connection that had never used autocommit mode. For every language, that broke 13 tests whose programs rightly retry in that mode. For Python alone, a second tester showed that it erred both ways.
- **Tried next:** Reading `autocommit` from the connection's object, found among the garbage collector's. A third tester showed that taking the interpreter's lock under the connection's mutex deadlocks the process. It also discarded a signal's exception, and missed frozen objects.
- **Open:** A fourth tester showed that any cached `BEGIN` hid the mode, so the statement's address now counts too. A commit that fails while `autocommit` changes to `True` leaves a failed transaction that only the SQL `ROLLBACK` ends (`python_autocommit_true_stays_failed`). Ending it at the next error would let a program that ignores errors commit statements alone.
- **Test:** `python_cached_begin_hides_mode`, `sqlalchemy_pool_commits_statements_alone`, `sqlalchemy_setup_statement_disables_fix`, `python_autocommit_connection_stays_failed`, `python_failed_commit_deadlocks_threads`, `python_failed_commit_discards_signal_exception`, `python_mode_lookup_misses_connection` and `wheel_failed_commit_fails_next_transaction`.
- **Cost:** A pool's next borrower fails once. By reading, a program that runs `BEGIN` with `cached_statements=0` or as a whole script must also roll back after a failed `COMMIT`.
