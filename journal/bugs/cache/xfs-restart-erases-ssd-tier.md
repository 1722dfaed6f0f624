# A restart erased the SSD tier on a nearly full XFS

- **Found by:** A tester.
- **Symptom:** After each restart, every read of the tier failed its checksum.
- **Cause:** The new process repeated `fallocate` for the whole file, for which XFS needs as much free space. After the error it truncated the file to 0.
- **Fix:** It allocates only the range after the allocated length, and truncates only that range after an error.
- **Test:** `tests/bugs/fixed/xfs_restart_erases_ssd_tier.py`.
- **Cost:** None.
