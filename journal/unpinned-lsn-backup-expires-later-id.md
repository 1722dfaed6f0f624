# After the import of a backup at an old LSN without a pin, a later id gets `EXPIRED`

- **Found by** the tester of earlier leads, from what `old-pin-backup-expires-later-id.md` does not cover. The LSN was 6.5 million commits old, and
  still retained. The resend of a lost commit should run once.
- **Cause:** the log keeps the greatest forgotten age only for pinned LSNs, so `serve_export` uses one from after the backup.
- **Fix:** the log keeps that age just before each of its increases, from the horizon on. Past 4,096 of them it keeps the last of each 2, 4 or more
  seconds, and a pin's stays exact. So with a day of retention, an id from up to 31 s after an unpinned backup can still get `EXPIRED`.
- **Cost:** up to 70 KB in the manifest, and one more read of an id file that is dropped above the horizon.
- **Test:** `an_export_at_an_old_retained_lsn_expires_no_later_id`, and `tests/bugs/manual/unpinned_lsn_backup_expires_later_id.py`.
