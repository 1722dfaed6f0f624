# An interrupted import left an empty database that served

- **Found by** the upgrade tester: a candidate took over, and a resent id committed again.
- **Cause:** the import fenced the primary in one log entry, and raised the horizon in the next.
- **Fix:** the log puts both records in the entry of the import's first epoch. An import that then finds a client's commit releases the database.
- **Test:** `tests/bugs/fixed/failed_import_serves_empty_database.py`.
- **Cost:** if a client commits just before the fence, and the import also dies just after it, the target stays out of service.
