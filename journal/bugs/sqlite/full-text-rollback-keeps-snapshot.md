# A rollback under an FTS5 table keeps the snapshot

- **Found by:** the [tester of statement ends](../../leads/tester-statement-ends.md), in 1 of 3,747 random sequences.
- **Symptom:** A transaction writes an FTS5 table, sets a trace callback, and fails with `OR ROLLBACK`. Later statements read its snapshot: the header
  if the table is in the main database, and every row if it is temporary. SQLite 3.39 to 3.50 show it, and 3.55 does not.
- **Cause:** That of [the R-tree's](new-trace-callback-hides-rollback.md). The table has a blob open at the rollback, so SQLite keeps each shared lock.
- **Fix:** FTS5 is wrapped and probed like the R-tree modules, in `module_blobs.rs`. Its `xSavepoint` flushes, so the wrapper closes the blob by opening and closing a cursor.
  The rollback of a write also requests its statement's end event, which releases a lock that any other module has leaked.
- **Cost:** A bulk insert of short rows took 5.0 to 5.3 us of processor time a row before, and 6.4 to 7.5 us after, in three alternating runs on a loaded machine.
  A trace callback sees a nested `PRAGMA data_version` for each row.
- **Not enough:** the end event alone. With a temporary table, the rollback calls no method of the file.
- **Test:** `tests/bugs/fixed/full_text_rollback_keeps_snapshot.py`.
