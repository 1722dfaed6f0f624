# local_rtree_rollback_keeps_snapshot

- **Found by:** the tester of the SQLite fixes.
- **Symptom:** A read with `consistency=latest` returned an old row, with no fault.
- **Cause:** SQLite keeps the shared lock of every database of the transaction, and a file that was only read gets no `xUnlock`.
- **Fix:** none yet.
- **Test:** `tests/bugs/open/local_rtree_rollback_keeps_snapshot.py`.
