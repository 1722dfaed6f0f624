# A failed `BEGIN IMMEDIATE` left JDBC in autocommit mode

- **Found by:** A tester of the drivers.
- **Symptom:** After an outage during `rollback()`, three attempts of a payment failed, and all three committed.
- **Cause:** JDBC ends `commit()` and `rollback()` with a `BEGIN`, and assumes a transaction even if that fails.
- **Fix:** An I/O error of the driver's exact text leaves a failed transaction, and has the code `SQLITE_IOERR_FSYNC`, since `commit()` may have committed. Doing so for every `BEGIN` would block Django and Go, which assume no transaction and send no `ROLLBACK`.
- **Cost:** Another program with that text must also roll back or begin again. In a virtual machine, [the Java stack](../../design/jdbc-transactions.md) has since replaced this rule.
- **Test:** `tests/bugs/fixed/jdbc_failed_begin_pays_repeatedly.py`.
