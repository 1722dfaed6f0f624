# A merge under a pin filled the disk

- **Found by:** A tester of the check of a merge's space.
- **Symptom:** After a discard, a pin and another discard, a merge wrote until `ENOSPC` every 10 s.
- **Cause:** The estimate of the output ignored the merge's horizon, so versions that the pin keeps counted as freed.
- **Fix:** The estimate folds only through the horizon, and counts each later version whole. A merge within the estimate's error of the free space can still
  fill the disk for a moment, which [a log node now survives](../log-service/full-log-disk-stays-failed.md).
- **Test:** `the_space_of_a_merge_includes_the_versions_above_its_horizon` in `porthold-pageserver`, and `tests/bugs/fixed/pinned_discard_merge_fills_disk.py`.
- **Cost:** A sample reads up to three blocks of each run instead of two.
