# `CHECKLSN page 0` passes for a reverted page of an older backup with a `fill_seed`

- **Found by** the tester of earlier leads, from what `checklsn-after-old-backup.md` does not cover. `docs/operations.md` promises a conflict for all pages.
- **Cause:** `build_initial_discard` skips such a backup, since a discard would zero its generated bytes.
- **Test:** `tests/bugs/manual/checklsn_after_old_seeded_backup.py`, with a build of 7ba2aac as the source.
