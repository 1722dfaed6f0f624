# A child that was forked soon after a write crashed or hung

- **Found by:** `sql_history_under_faults.py`, whose clients are forked, and a loop of forks beside writing threads.
- **Symptom:** A child that was forked within 2 s of its parent's write through `node` got `SIGSEGV` in its heartbeat thread, or waited forever as it sent a request.
- **Cause:** The write lock's connection used `parking_lot`, which keeps every waiting thread in one process-wide table. The child inherited entries that
  pointed into the storage of the parent's heartbeat threads, which its own threads then reused. It could also inherit a locked bucket.
- **Fix:** `porthold-local` uses the standard library's mutex and condition variable, which have no state outside themselves, and no longer depends on `parking_lot`.
- **Test:** `tests/bugs/fixed/child_of_sql_writer_crashes.py`.
- **Not Porthold's:** In 5 of 84 forks beside threads that were running SQL, the child hung on SQLite's own allocator mutex.
