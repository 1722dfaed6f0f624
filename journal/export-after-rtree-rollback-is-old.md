# export_after_rtree_rollback_is_old

- **Found by:** the tester of the SQLite fixes.
- **Symptom:** An export lacked an acknowledged commit, with no fault.
- **Cause:** SQLite keeps its shared lock after a rollback under an R-tree's blob, and the SQL functions took their LSN from that lock.
- **Fix:** none yet.
- **Test:** `tests/bugs/open/export_after_rtree_rollback_is_old.py`.
