# A rollback under an R-tree kept the connection's snapshot

- **Found by:** The clients' tester saw a `WriterQueue` stop. The stale read turned up in the search for its cause.
- **Symptom:** After a statement rolled back a transaction that had written an R-tree, such as on a conflict, the connection's next transaction missed later commits. A `WriterQueue` refused every later transaction.
- **Cause:** SQLite ends the transaction while the R-tree's blob is open, and so keeps its read lock. It then closes the blob without releasing the lock. A local file in WAL mode gives the same stale read, in 3.40.
- **Fix:** The queue and `porthold_execute` run a statement that releases the lock. On other connections the VFS has no call in between, so the next read fails with `SQLITE_BUSY_SNAPSHOT` if there is a later commit. That releases the lock.
- **Test:** `rollback_under_an_r_tree_leaves_no_old_snapshot`.
- **Cost:** An error where a local file gives an old value. The header, and with `mmap_size=0` cached pages, are read with no call to the VFS, and can still be old for that one transaction.
