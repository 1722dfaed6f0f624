# A rollback under a temporary R-tree kept the snapshot

- **Found by:** the tester of the SQLite fixes.
- **Symptom:** A read with `consistency=latest` returned an old row, with no fault.
- **Cause:** SQLite keeps the shared lock of every database of the transaction, and a file that was only read gets no `xUnlock`.
- **Fix:** Partial. If another database has a connected R-tree as the lock is taken, each read marks the running statements. A read in autocommit mode with no marked statement left fails with `SQLITE_BUSY_SNAPSHOT` if there is a later commit.
- **Test:** `tests/bugs/fixed/local_rtree_rollback_keeps_snapshot.py`.
- **Cost:** Each transaction lists the connection's databases. With such an R-tree, each page read lists the statements and resets `SQLITE_STMTSTATUS_RUN`, and a cursor that had read no page before an overlapping one closed can get the error needlessly.
- **The rest** (`begin_after_local_rtree_rollback_is_old`): a rollback and a new `BEGIN` reach no method of the file. The lock is now released as the failed statement ends: see [sqlite-statement-trace.md](../../design/sqlite-statement-trace.md).
