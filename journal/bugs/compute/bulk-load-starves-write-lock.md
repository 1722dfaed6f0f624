# A bulk load kept the write lock from being granted

- **Found by:** A tester.
- **Symptom:** Beside three connections with pipelined commits of 1 MiB, a writer never got the free lock.
- **Cause:** A grant needs at most 4 MiB in flight, and nothing held other commits back for a waiter.
- **Fix:** While the lock is awaited, commits run only as a hold ends. The writer waited 0.5 s.
- **Test:** `tests/bugs/fixed/bulk_load_starves_write_lock.py`, and `large_commits_and_waiters_for_the_lock_alternate`.
- **Cost:** The log's queue drains to 4 MiB before each hold, which slows a bulk load beside SQL writers.
