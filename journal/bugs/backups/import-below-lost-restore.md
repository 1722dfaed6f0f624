# An import can continue below an earlier restore (open)

- **Found by:** A tester of the operator's tools.
- **Symptom:** A backup is made, the disks are restored, and that backup is imported later. After about half of such imports, `MIN` with a token of the restored cluster times out instead of giving `TOOOLD`.
- **Cause:** Both gaps are drawn above the same LSN. The import has only the backup and a new cluster file, and neither records the restore.
- **Fix:** None. Those inputs are the same bytes whether or not the restore happened, so no default gap can depend on it. `--above` avoids it. Refusing a `MIN` that is far past the log's end would replace the timeout, but invariant 15 has it wait, and the histories could still share LSNs.
- **Test:** `tests/bugs/open/import_below_lost_restore.py`.
