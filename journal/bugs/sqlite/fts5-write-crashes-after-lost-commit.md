# A write to an FTS5 table crashed after a lost commit

- **Found by:** A test of group commit from outside.
- **Symptom:** On SQLite 3.40, a transaction's first write to an FTS5 table got `SIGSEGV` if the commit before it was lost or timed out.
- **Cause:** FTS5's `xBegin` runs `PRAGMA data_version`. Every pragma waited for the earlier commit, and rolled back on failure. SQLite ignored the error, and appended to its array of virtual tables, which the rollback had freed.
- **Fix:** That pragma does not wait. It returns a counter of the connection, and no part of the file.
- **Test:** `tests/bugs/fixed/fts5_write_crashes_after_lost_commit.py`, and `first_write_to_an_fts5_table_fails_after_a_lost_commit`.

An application's own module that runs a query in `xBegin` and ignores its error could crash in the same way, as it could after an I/O error on a local file.
