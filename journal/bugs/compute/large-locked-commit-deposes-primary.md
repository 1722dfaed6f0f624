# One large SQL transaction deposed the primary

- **Found by:** A tester.
- **Symptom:** An `UPDATE` of 9 million rows deposed the primary on each of three attempts, with no fault.
- **Cause:** The lock's thread built the record under the sequencer's mutex. The driver waited for that mutex, on the thread that sent the log writer's heartbeats.
- **Fix:** The record is built before the mutex is taken, on a blocking thread if it is large, and its bytes and patches are moved instead of copied. The heartbeats have [their own thread](../../design/writer-heartbeats.md).
- **Test:** `tests/bugs/fixed/large_locked_commit_deposes_primary.py`, and `writer_stays_active_while_its_thread_is_blocked`.
- **Cost:** See the design. Each commit under the lock allocates its own working set.
