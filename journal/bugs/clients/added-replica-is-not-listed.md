# Computes did not list an added replica

- **Found by** a review of the project's caveats.
- **Cause:** `add-replica` and `remove-replica` edited the cluster file and told no node.
- **Fix:** both ask every node to reload it, through the admin port. `SIGHUP` could kill a node that is starting. After an edit by hand, the operator still sends it.
- **Test:** `tests/bugs/fixed/added_replica_is_not_listed.py`.
- **Cost:** an unreachable node delays the command by about 30 s.
