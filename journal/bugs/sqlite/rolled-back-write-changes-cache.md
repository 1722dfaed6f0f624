# A write that continues after a rollback changes the shared cache

- **Found by:** `integrity_check` at the end of the [comparison with a local file](../../design/sqlite-commit-timing.md). Release 0.4.0 has it, with default settings.
- **Symptom:** `PRAGMA incremental_vacuum` is between two rows, the transaction is rolled back, and the pragma is stepped again. It succeeds, nothing commits, and the process's
  other connections see a corrupt freelist. On SQLite 3.40, the retry of an `INSERT` that got `SQLITE_BUSY` from an attached file changes the cache too.
- **Cause:** A rollback stops only the statements that have a cursor open. Any other goes on writing with no transaction. The pager is then a reader, so it gets its pages
  from `xFetch`, which lends the cache's own memory.
- **Fix:** A rollback records the writes that are running and have changes left to make. While one of them runs outside a write transaction, each read and fetch fails.
  SQLite's own page cache is dropped at the next lock.
- **Cost:** Other reads of that connection fail too, until the write's cursor is closed.
- **Fixed later:** With `mmap_size=0`, a write whose pages SQLite had cached called no file method, and succeeded with no commit. The rollback now drops those pages.
- **Rejected:** an interrupt at the rollback. It would end the connection's other cursors whenever a busy write is reset.
- **Wrong guess:** that a busy statement can resume in every version. SQLite 3.55 ends it, so only the script has that case.
- **Test:** `write_cannot_continue_after_its_transaction_was_rolled_back`, and `tests/bugs/fixed/rolled_back_write_changes_cache.py`.
