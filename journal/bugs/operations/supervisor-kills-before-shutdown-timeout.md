# `remove-replica` and `down` killed a node before its shutdown timeout

- **Found by:** A review of the manual.
- **Symptom:** An open SQL write transaction, which has 6.5 s to commit, failed after 3 s.
- **Cause:** The supervisor had its own grace period of 3 s.
- **Fix:** It waits for the cluster's shutdown timeout. `down` still signals all nodes at once, so a transaction can fail there.
- **Test:** `tests/bugs/fixed/remove_replica_kills_transaction.py`.
- **Cost:** A node that hangs delays those commands by 10 s instead of 3 s.
