# A connection that opens before its copy has started commits to the original

- **Found by:** the tester of restored tails.
- **Promise:** A connection to a restored copy does not read or commit to the original that its process has open.
- **Symptom:** As in [the fixed case](copy-at-old-addresses-commits-to-original.md), with the open 1 s before the copy's start. A `DELETE` after the copy was ready emptied the original's table.
- **Cause:** If no admin port of the file answers, `reaches_same_log_blocking` takes it for the original's old file.
- **Fix:** No answer is no evidence. Unless [an unmoved log node](../sqlite/old-file-waits-for-isolated-node.md) answers, the open waits for the log at the file's addresses, as in a new process, and compares its gaps.
- **Cost:** It reopens [old-file-misses-open-compute.md](../sqlite/old-file-misses-open-compute.md), in which an open fails with an error.
- **Test:** `tests/bugs/fixed/starting_copy_commits_to_original.py`.
