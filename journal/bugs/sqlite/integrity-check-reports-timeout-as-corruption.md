# Integrity checks reported a timeout as corruption

- **Found by:** A tester of the SQLite library. The pragmas were a known issue.
- **Symptom:** `integrity_check` and `quick_check` returned a row of damage, and the check of FTS4 gave `SQLITE_CORRUPT_VTAB`.
- **Cause:** They turn a failed read into a finding.
- **Fix:** A failed file method interrupts its statement, which then gets the code of that failure.
- **Cost:** See [the design](../../design/sqlite-failed-transactions.md#cost).
- **Test:** `tests/bugs/fixed/integrity_check_reports_timeout_as_corruption.py`, and `fails_each_read_of_a_check`.
