# A copy at a cluster's old addresses commits to the original

- **Found by:** the drivers' tester, in `812670f`.
- **Promise:** A connection to a restored copy does not read or commit to the original that its process has open.
- **Symptom:** A SQLite process followed all five nodes to new addresses. A marked copy then started from the old cluster file. A `DELETE` through that file emptied the original's table, and left the copy's.
- **Cause:** `shares_log_addresses` accepts a file with exactly the nodes that the compute was opened with, and does not ask what now runs there. The script passes if one admin address of the copy differs.
- **Fix:** Once the log has moved, such a file finds the open compute only if an unmoved log node confirms it, or the log at its addresses has the same gaps.
  While the whole copy is down, the open [waits for it](starting-copy-commits-to-original.md).
- **Cost:** Each open by an outdated file first asks the old admin ports.
- **Test:** `tests/bugs/fixed/copy_at_old_addresses_commits_to_original.py`.
