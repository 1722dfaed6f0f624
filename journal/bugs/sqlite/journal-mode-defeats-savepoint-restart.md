# `ROLLBACK TO` dropped every table after `PRAGMA journal_mode`

- **Found by:** The tester of the last fixes.
- **Symptom:** A connection that had seen only the empty file changed its journal mode from `TRUNCATE` to `DELETE`. Its rollback to the first savepoint then [dropped every table](rollback-to-empties-database.md).
- **Cause:** The library took any request for the write lock as proof that SQLite had the page count. That pragma asks from the pager, with no read of page 1.
- **Fix:** SQLite has the page count only once it has committed page 1, or has read it at the header's page size.
- **Test:** `tests/bugs/fixed/journal_mode_defeats_savepoint_restart.py`. `rollback_to_the_first_savepoint_keeps_tables_of_another_page_size` covers a read at another size.
- **Cost:** One comparison for each read. It was not measured.
