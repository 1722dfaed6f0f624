# A restored copy redirects the original's embedded computes

- **Found by** the tester of earlier leads. A marked copy ran beside its original, and one of its nodes had the address of a stopped page node.
  In a process that had the original open, a `DELETE` through the copy's cluster file emptied the original's table. In other runs, connections
  to the original got `disk I/O error` after a rolling restart of its log nodes.
- **Cause:** `follow_addresses` takes every address from any one node with its database id, which a copy shares. It publishes them while its
  open connections still lead to the original, and `is_same_cluster` then matches the copy's log addresses.
- **Fix:** One common log address no longer identifies a cluster: most must be equal. A description that moves most log nodes at once is
  followed only if the log at its addresses has the compute's own gaps, which a marked copy does not. A vote among the nodes was rejected,
  since the copy's node is the only voter while the original is down.
- **Tests:** `copy_redirects_embedded_compute.py` and `paused_embedded_compute_follows_log.py` in `tests/bugs/fixed`.
- **Cost:** One more connection to the log for each such description.
