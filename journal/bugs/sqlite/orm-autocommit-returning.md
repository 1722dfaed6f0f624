# Django's `migrate` and SQLAlchemy's `AUTOCOMMIT` failed

- **Found by:** An earlier review. Repeated with Django 5.2 and SQLAlchemy 2.1.
- **Symptom:** `migrate` applied a migration and could not record it. SQLAlchemy could not insert several objects.
- **Cause:** Both use `INSERT ... RETURNING` outside a transaction, which is refused by design: a driver can return the row and drop the commit's failure.
- **Fix:** None in the library, since the VFS cannot tell how a driver will step a statement. Both work with `autocommit_returning=1`, and Python raises a failed commit in `fetchone` of the only row and in `fetchall`. The manual now gives their URIs.
- **Test:** `tests/bugs/fixed/autocommit_returning_reports_failure.py` checks Python's behaviour. Neither framework runs in CI.
- **Cost:** None.
