# Concurrent `add-replica` commands lost an update

- **Found by** the upgrade tester: two commands chose one name, and one hung.
- **Cause:** each replaced the cluster file without a lock.
- **Fix:** `add-replica` and `remove-replica` take a lock, and then read the file again.
- **Test:** `tests/bugs/fixed/concurrent_add_replica_loses_update.py`.
- **Cost:** none.
