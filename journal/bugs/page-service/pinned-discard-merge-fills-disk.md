# A merge under a pin still fills the disk (open)

- **Found by:** A tester of the check of a merge's space.
- **Symptom:** After a discard, a pin and another discard, a merge writes until `ENOSPC` every 10 s.
- **Cause:** `estimate_data_bytes` ignores the merge's horizon, so versions that the pin keeps count as freed.
- **Fix:** Not tried. Pass the horizon to the estimate, and check the free space inside the writer.
- **Test:** `tests/bugs/open/pinned_discard_merge_fills_disk.py`.
