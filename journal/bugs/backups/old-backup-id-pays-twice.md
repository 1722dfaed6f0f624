# A resent id paid again after the import of an old backup

- **Found by** a review of the project's limits.
- **Cause:** a version 1 backup has no ids, and a resent undated id cannot be told from a new one.
- **Fix:** `import` refuses such a backup unless the operator passes `--no-open-commits`.
- **Test:** `upgrade::restores_a_backup`.
- **Cost:** importing a backup from 0.1.0 or 0.2.0 needs the option.
