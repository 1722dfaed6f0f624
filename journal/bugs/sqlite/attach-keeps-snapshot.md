# An attached database could stay on one snapshot

- **Found by:** A review of the manual's caveats.
- **Symptom:** With `allow_attach=1`, after `PRAGMA locking_mode=EXCLUSIVE` inside a transaction, every later query returned that transaction's rows.
- **Cause:** SQLite then keeps its lock, and the VFS checked the mode only when a lock was taken.
- **Fix:** An attached file now uses `xFetch`, which SQLite calls even for a page that it has cached. Each fetch and read checks the mode, which is one byte of the connection (`private_state/`).
- **Test:** `refuses_a_read_after_an_attached_database_becomes_exclusive_inside_a_transaction`.
- **Cost:** One load for each page of an attached file.

**The rest** (`exclusive_attach_reads_old_header`): SQLite reads page 1, and with `mmap_size=0` every cached page, with no call to the VFS.
The lock is now released as its transaction ends: see [sqlite-statement-trace.md](../../design/sqlite-statement-trace.md).
