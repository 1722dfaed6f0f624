# A killed import makes an acknowledged commit unreadable

- **Found by** the tester of earlier leads, from the cost in `failed-import-serves-empty-database.md`. A client committed between the import's check
  and its fence, and the import was killed after the fence. Reads then get `TOOOLD`, and `promote` is refused.
- **Cause:** the fence raises the horizon whatever the log holds, and only the import lowers it again.
- **Test:** `tests/bugs/manual/killed_import_hides_commit.py`. Its kill must fall within an append delay of 500 ms.
