# A page node did not log a refused certificate

- **Found by** a check of other systems' bug reports.
- **Cause:** its checks of the log's status dropped their errors. A compute logged only the first, whose cause may be another.
- **Fix:** both log the error every 10 s while it lasts.
- **Test:** `tests/bugs/fixed/certificate_error_not_logged.py`.
- **Cost:** none.
