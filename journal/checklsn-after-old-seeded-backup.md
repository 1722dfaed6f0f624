# `CHECKLSN page 0` passes for a reverted page of an older backup with a `fill_seed`

- **Found by** the tester of earlier leads, from what `checklsn-after-old-backup.md` does not cover. `docs/operations.md` promises a conflict for all pages.
- **Cause:** `build_initial_discard` skips such a backup, since a discard would zero its generated bytes.
- **Open.** The file does not name the page, so every page needs a new `page_lsn`. These were considered, and none was built:
  - A one-byte patch for each page is 390 million patches at the default `page_count`.
  - If only the primary refused `CHECKLSN page 0`, a read would still return `page_lsn` 0, and a client that checks what it has read would conflict forever.
  - A record that resets a range to its generated bytes would work. It changes the log, the page files, the cache and the backup.
- **Test:** `tests/bugs/manual/checklsn_after_old_seeded_backup.py`, with a build of 7ba2aac as the source.
