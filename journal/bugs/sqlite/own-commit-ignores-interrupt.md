# SQL functions ignored an interrupt while they waited

- **Found by:** The SQLite tester.
- **Symptom:** `porthold_wait`, and a script that waited for the write lock, ran until their timeouts.
- **Cause:** Only the wait for the queue polled for an interrupt.
- **Fix:** `Store::block_on_cancellable` and `acquire_write_lock` poll every 20 ms, for these and for `porthold_export`.
- **Test:** `own_commit_ignores_interrupt.py` and `wait_ignores_interrupt.py` in `tests/bugs/fixed`.
- **Cost:** None.
