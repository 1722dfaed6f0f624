# An export after a rollback under an R-tree was old

- **Found by:** the tester of the SQLite fixes.
- **Symptom:** An export lacked an acknowledged commit, with no fault.
- **Cause:** SQLite keeps its shared lock after a rollback under an R-tree's blob, and the SQL functions took their LSN from that lock.
- **Fix:** An SQL function that finds the file locked in autocommit mode first runs a statement that releases a leaked lock. If the lock remains, it is checked as for a read.
- **Test:** `tests/bugs/fixed/export_after_rtree_rollback_is_old.py`.
- **Cost:** One `PRAGMA schema_version` for each call in an autocommit statement that reads a table.
