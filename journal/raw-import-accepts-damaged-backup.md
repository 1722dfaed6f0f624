# `import --raw` accepts a damaged backup

- **Found by** the testers of the operator's tools. A backup with a flipped bit in its header, cut to whole pages, overwrote balances with status 0.
- **Cause:** `open_raw_pages` refuses a backup only if its header parses. It does not compare the magic number.
- **Test:** `tests/bugs/open/raw_import_accepts_damaged_backup.py`.
