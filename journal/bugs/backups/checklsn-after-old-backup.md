# `CHECKLSN page 0` passed for a changed page after the import of an older backup

- **Found by** the tester of the operator's tools, as a lead. It repeated with backups that 0.1.0, 0.2.0 and 0.3.0 wrote, for a page that was
  written and discarded, and for one that was changed back to zeros.
- **Cause:** those backups omit such pages, so they had `page_lsn` 0.
- **Fix:** backups have version 3. The import of an earlier version counts as a change of every page.
  [The case with a seed](checklsn-after-old-seeded-backup.md) has the mechanism.
- **Test:** `assert_restored_pages` in `porthold`'s `upgrade` tests.
- **Cost:** after such an import, `CHECKLSN page 0` conflicts for a page that was never written too, since the file cannot tell the two apart.
  Earlier releases refuse a new backup.
