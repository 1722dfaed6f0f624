# An import refuses kept LSNs just above an early gap

- **Found by:** the tester of the fix of [short-backup-accepts-lost-token.md](short-backup-accepts-lost-token.md), in 1 of 12 random chains of exports and imports.
- **Symptom:** A database was imported with `--above 217`, and committed at LSN 485. Its backup was imported into a target whose unused log was longer than that.
  The commit's data was there, but `MIN 485` got `TOOOLD`. Before that fix it succeeded, and so did `MIN` with the gap's lost LSNs.
- **Cause:** `restore_backup` passes each carried gap's `restored_lsn` as `confirmed_lsn`, and the log raises the gap's `through_lsn` to its own end.
  The kept LSNs between the two values of `through_lsn` then count as lost. A gap of the default length is never raised.
- **Fix:** None. A gap cannot end below its start in the log, and the refusal is safer than the earlier acceptance of lost LSNs.
- **Test:** `tests/bugs/open/second_import_refuses_kept_token.py`.
