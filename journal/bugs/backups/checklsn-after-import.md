# `CHECKLSN page 0` passed for a changed page after an import

- **Found by** a review of the project's journal.
- **Cause:** the export left out reverted pages, and discards without a fill seed.
- **Fix:** it writes every discard, and a one-byte patch for a reverted page. For older backups, see `checklsn-after-old-backup.md`.
- **Test:** `tests/bugs/fixed/checklsn_after_import.py`.
- **Cost:** backups grow by those entries. Not measured.
