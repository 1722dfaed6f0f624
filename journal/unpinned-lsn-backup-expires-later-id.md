# After the import of a backup at an old LSN without a pin, a later id gets `EXPIRED`

- **Found by** the tester of earlier leads, from what `old-pin-backup-expires-later-id.md` does not cover. The LSN was 6.5 million commits old, and
  still retained. The resend of a lost commit should run once.
- **Cause:** the log keeps the greatest forgotten age only for pinned LSNs, so `serve_export` uses one from after the backup.
- **Test:** `tests/bugs/manual/unpinned_lsn_backup_expires_later_id.py`.
