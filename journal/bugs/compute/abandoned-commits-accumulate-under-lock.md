# The primary kept timed-out commits during a hold

- **Found by:** A tester.
- **Symptom:** 150 attempts of one 8 MiB commit added 1,237 MiB to the primary.
- **Cause:** The queue behind the lock was bounded by count, and freed abandoned commits only at its front.
- **Fix:** A caller withdraws its commit as it leaves, and the queue is bounded in bytes. The growth was 29 MiB.
- **Test:** `tests/bugs/fixed/abandoned_commits_accumulate_under_lock.py`, whose set-up check now accepts `TIMEOUT` beside `UNKNOWN`, and `bounds_the_bytes_of_waiting_commits_and_frees_those_whose_caller_has_left`.
- **Cost:** [The design](../../design/commit-queue.md) has the costs.
