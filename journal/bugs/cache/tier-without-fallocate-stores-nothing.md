# The SSD tier stored nothing without `fallocate`

- **Found by:** A tester.
- **Symptom:** On ext2, every write failed, and `ssd_serving` was 1.
- **Cause:** `EOPNOTSUPP` counted as a failed allocation.
- **Fix:** The file is then sparse, and each write checks that the rest of it would fit.
- **Test:** `tests/bugs/fixed/tier_without_fallocate_stores_nothing.py`.
- **Cost:** A few more system calls for each write, on such file systems.
