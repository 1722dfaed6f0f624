# After the import of a backup at an old pin, a later id got `EXPIRED`

- **Found by** a tester, with 11 million commits after the pin.
- **Cause:** the log had dropped the id file that contained the pin. The export then used the greatest age of all dropped ids, including those after the backup.
- **Fix:** when it drops a file, the log records the greatest age at each pin in it, in the manifest of version 4. An export uses that of the next pin at or above its LSN.
- **Tests:** `an_export_at_an_old_pin_expires_no_later_id`, and `tests/bugs/manual/old_pin_backup_expires_later_id.py`.
- **Cost:** about 16 bytes of manifest for each old pin.
- **Not covered:** an LSN that had no pin when its file was dropped. Its bound is still safe, but can be too high.
