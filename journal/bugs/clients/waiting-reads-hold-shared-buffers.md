# Waiting reads stopped large commits

- **Found by** a tester of the clients.
- **Symptom:** 100 reads with the read-only token made the primary refuse commits of 256 KiB for an hour.
- **Cause:** reads and commits of both tokens had one budget, and a read reserves its reply while it waits.
- **Fix:** the read-only token stops at half of each budget, and commits have a reserve. See [client-port-memory](../../design/client-port-memory.md).
- **Test:** `tests/bugs/fixed/waiting_reads_hold_shared_buffers.py`, `tests/bugs/fixed/unread_replies_exhaust_compute_memory.py`.
- **Cost:** the read-only token has 128 MiB of shared buffers instead of 256, and 8,750 connections instead of 10,000. Commits can hold 240 MiB more.
