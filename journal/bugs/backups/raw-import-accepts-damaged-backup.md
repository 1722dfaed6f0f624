# `import --raw` accepts a damaged backup

- **Found by** the testers of the operator's tools. A backup with a flipped bit in its header, cut to whole pages, overwrote balances with status 0.
- **Cause:** `open_raw_pages` refuses a backup only if its header parses. It does not compare the magic number.
- **Fix:** a file is a backup if it has the magic number, or if its header's checksums match once that number is put back.
- **Test:** `a_raw_import_refuses_a_backup_with_any_damaged_header_byte`, and `tests/bugs/manual/raw_import_accepts_damaged_backup.py`.
- **Cost:** raw pages cannot start with `PHLDBKUP`. A backup that has lost both its magic number and more of its header still passes for raw pages.
