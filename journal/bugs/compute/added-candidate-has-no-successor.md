# No node takes over from a candidate that was added later

- **Found by:** the requests' tester, by reading.
- **Promise:** In a cluster with a candidate, a replaced `primary` takes over too, and adding a replica needs no restart.
- **Symptom:** After `add-replica --candidate`, its promotion and its death, nothing committed for 20 s, although `primary` was ready.
- **Cause:** A compute evaluates `is_node_candidate` for itself only at its start. `has_ready_candidate` on the other computes uses their newer list, so by the code one can also resign in favor of a `primary` that never takes over.
- **Fix:** Each reload of the cluster file evaluates it again, and calls `Compute::set_candidate`.
- **Test:** `tests/bugs/fixed/added_candidate_has_no_successor.py`.
- **Cost:** None.
