# `CHECKLSN page 0` passes for a reverted page of an older backup with a `fill_seed`

- **Found by** the tester of earlier leads, from what `checklsn-after-old-backup.md` does not cover. `docs/reference/restores.md` promises a conflict for all pages.
- **Cause:** the import began with a discard of every page, which it skipped for such a backup, since a discard would zero the generated bytes.
- **Fix:** the import's gap has a flag, and the cache reports the LSN after that gap for every page with no record. This replaces the discard, with or
  without a seed. A backup of such a database has a flag too, so the next import does the same.
- **Rejected:** a one-byte patch for each page is 390 million patches at the default `page_count`. If only the primary refused `CHECKLSN page 0`,
  a client that checks what it has read would conflict forever.
- **Cost:** a comparison in each read, which was not measured. A field in the log's gaps and a bit in the backup's manifest, within their unreleased versions.
- **Tests:** `the_import_of_an_old_seeded_backup_changes_every_page`, `every_read_reports_an_import_as_the_last_change_of_an_unwritten_page`,
  and `tests/bugs/manual/checklsn_after_old_seeded_backup.py`.
