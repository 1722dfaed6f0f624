# A marked disk served half of an import

- **Found by** the tester of the operator's tools: a read gave `[1000, 0]` for `[1000, 1000]`.
- **Cause:** the restore's gap moved the log's end past the horizon that marks an unfinished import.
- **Fix:** `RestoredDisk::open` refuses a disk whose horizon exceeds its end.
- **Test:** `tests/bugs/fixed/mark_restored_serves_unfinished_import.py`.
- **Cost:** none.
