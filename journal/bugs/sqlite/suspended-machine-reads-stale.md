# A pause that stopped the clock extended a read lease

- **Found by:** A review of the design against its rule that no clock decides a read.
- **Symptom:** A default connection returned a replaced primary's balance, 6 s after its successor had committed.
- **Cause:** The primary's reads skipped the log while a lease of 40 ms (a node) or 790 ms (embedded) remained by the local clock.
- **Fix:** No lease is taken. Each default read asks the log.
- **Cost:** See [read-leases](../../design/read-leases.md).
- **Test:** `tests/bugs/fixed/suspended_machine_reads_stale.py` and `primary_asks_the_log_for_every_read_except_with_session_consistency`.
