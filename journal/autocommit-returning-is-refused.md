# Django and SQLAlchemy fail with the default URI

**Open.** An earlier tester reported it, and both still fail: each inserts with `RETURNING` outside a transaction, which the VFS refuses.

**Why the default stays.** The rows come before the commit, which can fail, and some drivers drop that failure. Allowing the statement
would confirm lost commits for them. The VFS cannot tell which driver calls it. Python reports the failure, so both work with `autocommit_returning=1`.

**Test.** `tests/bugs/open/autocommit_returning_is_refused.py`.
