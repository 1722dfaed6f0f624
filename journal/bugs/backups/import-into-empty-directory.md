# `import` refused an empty directory

- **Found by** a check of other systems' bug reports, with a mounted volume.
- **Cause:** only a missing directory meant a new database, which was built beside it and renamed.
- **Fix:** in a directory with nothing but `lost+found` and hidden files, it is built in a hidden subdirectory. Its entries are then moved up, the cluster file last, so `up` refuses an interrupted move.
- **Test:** `tests/bugs/fixed/import_into_empty_directory.py`.
- **Cost:** none.
