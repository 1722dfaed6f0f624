# A UUIDv7 from a fast clock pays again after the import of a version 1 backup

- **Found by** the tester of earlier leads. The client's clock was 9 s ahead, and the export and import followed its commit within that time.
- **Cause:** `expire_dated_ids` expires ids up to the present, but the source accepted ids up to 10 s ahead.
- **Test:** `tests/bugs/manual/old_backup_future_id_pays_twice.py`, with a build of 7ba2aac as the source.
