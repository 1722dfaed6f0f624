# `wipe-disk` deleted the only valid copy

- **Found by** the tester of the operator's tools: the other copy had failed and was stopped.
- **Cause:** a stopped peer counted as valid if it had files.
- **Fix:** every peer must be `running`. See also `wipe-disk-misses-damage.md`.
- **Test:** `tests/bugs/fixed/wipe_disk_deletes_only_valid_copy.py`.
- **Cost:** a wipe beside a stopped peer needs `--force`.
