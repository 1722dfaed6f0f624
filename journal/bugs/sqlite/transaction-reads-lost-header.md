# An open transaction read the header of a lost history

- **Found by:** a review of the manual's caveats.
- **Symptom:** After a restore, `PRAGMA user_version` in an open transaction returned the lost value.
- **Cause:** SQLite keeps page 1, and with `mmap_size=0` its cache, for the whole transaction.
- **Fix:** Once the compute has stopped, a statement that uses the file fails as it starts. See [sqlite-statement-trace.md](../../design/sqlite-statement-trace.md).
- **Test:** `open_transaction_reads_nothing_once_its_compute_has_stopped`, and `tests/bugs/manual/transaction_reads_lost_header.py`.
