# Django and SQLAlchemy fail with the default URI

**Open.** An earlier tester reported it, and both still fail: each inserts with `RETURNING` outside a transaction, which the VFS refuses.

**Why the default stays.** The rows come before the commit, which can fail, and some drivers drop that failure. Allowing the statement
would confirm lost commits for them. The VFS cannot tell which driver calls it. Python reports the failure, so both work with `autocommit_returning=1`.

**Why the commit cannot come first.** The trace callback sees the first row, by which time the statement has changed every table. But SQLite refuses
`COMMIT` while a write is running. Flushing the pages and committing them in the VFS would come before `sqlite3VdbeHalt`, which checks
foreign keys, calls the commit hook, writes the pending terms of FTS and updates page 1. That would commit a partial or a rejected transaction.

**Test.** `tests/bugs/open/autocommit_returning_is_refused.py`.
