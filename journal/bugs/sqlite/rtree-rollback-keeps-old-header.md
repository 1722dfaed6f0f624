# A rollback under an R-tree kept the old header

- **Found by:** the developer of [rtree-rollback-keeps-snapshot.md](rtree-rollback-keeps-snapshot.md), as the remainder of that fix.
- **Symptom:** `PRAGMA user_version`, and with `mmap_size=0` any cached page, missed an acknowledged commit.
- **Cause:** `sqlite3RollbackAll` ends the b-tree's transaction while the R-tree's blob counts as a reader, so the lock stays. SQLite then reads its cache with no call to the VFS.
- **Fix:** The lock is released as the failed statement ends. See [sqlite-statement-trace.md](../../design/sqlite-statement-trace.md).
- **Test:** `transaction_after_a_rollback_under_an_r_tree_has_a_new_snapshot`, and `tests/bugs/manual/rtree_rollback_keeps_old_header.py`.
