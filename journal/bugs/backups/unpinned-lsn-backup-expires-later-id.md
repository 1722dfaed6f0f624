# After the import of a backup at an old LSN without a pin, a later id gets `EXPIRED`

- **Found by** the tester of earlier leads, from what `old-pin-backup-expires-later-id.md` does not cover. The LSN was 6.5 million commits old, and
  still retained. The resend of a lost commit should run once.
- **Cause:** the log keeps the greatest forgotten age only for pinned LSNs, so `serve_export` uses one from after the backup.
- **Fix:** the log keeps that age just before each of its increases, from the horizon on, in files that are copied and verified like its id files.
- **First attempt:** the ages were in the manifest, which limited them to 4,096 by keeping the last of each 2, 4 or more seconds. With a day of
  retention, an id from up to 31 s after an unpinned backup still got `EXPIRED`.
- **Cost:** 40 bytes of disk for each retained second whose ids are forgotten. Dropping an id file above the horizon reads it once more, and rewrites up to 160 KiB.
- **Tests:** `an_export_at_an_old_retained_lsn_expires_no_later_id`, `an_export_expires_no_later_id_with_hours_of_retained_history`,
  and `tests/bugs/manual/unpinned_lsn_backup_expires_later_id.py`.
