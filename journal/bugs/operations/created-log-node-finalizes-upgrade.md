# A log node that rebuilt with `--create` finalized an upgrade

- **Found by:** A tester of upgrades.
- **Symptom:** During a rolling upgrade, an emptied log node was started with `--create`. It rebuilt from the others, but every upgraded node then had the new cluster
  version, so the earlier release could neither connect nor be rolled back to.
- **Cause:** The node recorded the newest version at its start, before it knew whether the database was new.
- **Fix:** It records that version only when recovery finds the term 0 on every log node, and before its first vote. A node that joins after the first election follows the others.
- **Test:** `tests/bugs/fixed/created_log_node_finalizes_upgrade.py`. It needs no second release: a node without its version file starts as an upgraded one does.
- **Cost:** A new cluster's other nodes reach its version up to 2 s later. A node that is not finalized asks the log nodes four more times in each 30 s.
