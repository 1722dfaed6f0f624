# A UUIDv7 from a fast clock pays again after the import of a version 1 backup

- **Found by** the tester of earlier leads. The client's clock was 9 s ahead, and the export and import followed its commit within that time.
- **Cause:** `expire_dated_ids` expires ids up to the present, but the source accepted ids up to 10 s ahead.
- **Fix:** the import also expires the next 10 s, and waits until they have passed. An id that was further ahead is undated, which `--no-open-commits` covers.
- **Test:** `restores_a_backup` in `porthold`'s `upgrade` tests, on backups of 0.1.0 and 0.2.0. `tests/bugs/manual/old_backup_future_id_pays_twice.py`
  needs a build of 7ba2aac.
- **Cost:** the import of a version 1 backup takes 10 s longer.
