# A directly promoted compute read stale rows

- **Found by:** A tester of the SQLite library.
- **Symptom:** After `Database::compute().promote`, a pause and a takeover, an open connection read 100 although 200 was acknowledged.
- **Cause:** The library kept its own flag for whether the process had the role, and set it only at an open or a write.
- **Fix:** The compute records its own promotion, and the library's flag is deleted.
- **Cost:** See [read-leases](../../design/read-leases.md).
- **Test:** `tests/bugs/fixed/direct_promotion_reads_stale.py`.
