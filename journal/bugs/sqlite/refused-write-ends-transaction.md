# A write that was refused as it started returned to autocommit mode

- **Found by:** The same review as [the failed write of pending terms](failed-flush-loses-acknowledged-writes.md), by reading.
- **Symptom:** After `SQLITE_BUSY_SNAPSHOT` from a write to a temporary table that read an outdated snapshot, the transaction was gone, and its later writes would commit alone.
- **Cause:** The library refuses a statement by interrupting it, at which SQLite rolls back a write. It then replaced the code with one that implies no rollback.
- **Fix:** The refusal fails the transaction if SQLite has ended it.
- **Test:** `write_that_is_refused_for_a_stale_snapshot_fails_its_transaction` in Rust.
- **Cost:** None.
