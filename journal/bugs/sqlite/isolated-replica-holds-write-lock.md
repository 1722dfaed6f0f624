# A faulty replica stopped every SQL writer

- **Found by:** Two testers.
- **Symptom:** With one replica cut off from the page nodes, a writer on the primary committed nothing in 20 s. With one replica's replay stopped, all writers waited 10 s.
- **Cause:** A holder waited for its own node for its whole `timeout_ms`, while its thread sent heartbeats.
- **Fix:** After 2 s in one read, the holder confirms its base and releases the lock. It takes the lock again after the read, and continues only if the primary's epoch and count of commits are unchanged.
  The file's version would not do: another writer that spills pages and rolls back overwrites this one's spilled pages. Each writer would still cost the others 2 s, so a replica that knows of its fault refuses grants.
  That alone was too late: with 16 writers on the isolated replica, a healthy one waited 9.8 s. So the holder's release says why, and its replica refuses grants until that read ends. The wait is then 2.0 s.
  Before that last step, the two scripts gave 1,209 commits in 20 s, and a wait of 2.0 s.
- **Test:** `tests/bugs/fixed/isolated_replica_holds_write_lock.py`, `tests/bugs/fixed/lagging_replica_holds_write_lock.py`, `tests/bugs/fixed/many_isolated_writers_hold_write_lock.py`, `tests/bugs/fixed/slow_holder_keeps_or_fails_its_transaction.py`.
- **Cost:** If the page service stalls for over 2 s for everyone, an open transaction fails once another commit goes ahead, where it used to wait. A replica that has lacked a shard for 5 s refuses even writes whose pages it has cached.
