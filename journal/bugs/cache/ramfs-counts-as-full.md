# A log on ramfs counted as full

- **Found by** the tester of the log's recovery, as a lead. Commits got `OVERLOADED`.
- **Cause:** a file system with no size reports 0 free blocks. Page nodes allowed for that, and log nodes did not.
- **Fix:** both use one function. The cache's own check is unchanged: it needs `fallocate`, which ramfs lacks.
- **Test:** `tests/bugs/fixed/ramfs_counts_as_full.py`.
