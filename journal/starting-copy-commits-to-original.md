# A connection that opens before its copy has started commits to the original

- **Found by:** the tester of restored tails.
- **Promise:** A connection to a restored copy does not read or commit to the original that its process has open.
- **Symptom:** As in [the fixed case](copy-at-old-addresses-commits-to-original.md), with the open 1 s before the copy's start. A `DELETE` after the copy was ready emptied the original's table.
- **Cause:** If no admin port of the file answers, `reaches_same_log_blocking` takes it for the original's old file.
- **Open.** The two files are equal, so refusing this open would undo [another fix](old-file-misses-open-compute.md).
- **Test:** `tests/bugs/manual/starting_copy_commits_to_original.py`.
