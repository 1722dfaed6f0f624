# The import of a very short backup accepts a lost token

- **Found by:** the runbooks' tester, by reading.
- **Promise:** After an import, an LSN above the backup's and up to `--above` gets `TOOOLD`, so no session goes backwards.
- **Symptom:** A backup had one commit, and a later one took the balance to 1000 at LSN 203. The target had seen a dozen promotions, of 17 bytes each.
  After the import, `MIN 203` returned 100. 0.3.0 does the same.
- **Cause:** `restore_backup` raises the gap's `restored_lsn` above the end of the target's own log, and every LSN up to that counts as restored.
  A target may have up to `MAX_UNUSED_LOG_LSN`, 1 MiB, and usually has under 100 bytes.
  The log did the same to an earlier gap that the backup carries.
- **Fix:** A gap whose `restored_lsn` is below the target's end passes it as `confirmed_lsn`, which the log does not raise. Only a `restored_lsn` above a gap's start
  marks an import, which makes `CHECKLSN` refuse the source's LSNs. So for a short backup, a second gap of one LSN follows above `--above`.
  Refusing the target would also have refused the backup of an empty database.
- **Cost:** Such an import opens one more epoch, and its history has one more gap. No format changes. A database that was imported earlier keeps its gap.
- **Test:** `tests/bugs/fixed/short_backup_accepts_lost_token.py`.
