# Concurrent SQLite opens added their timeouts

- **Found by:** The SQLite tester.
- **Symptom:** In a log outage, 20 opens with `timeout_ms=1000` failed after 1 to 20 s.
- **Cause:** One lock for all clusters was held across an open, and had no deadline.
- **Fix:** Each cluster has a lock, and the wait for it counts against the open's timeout. So does the wait for a change of role. Discovery by `address` and resignation use `timeout_ms` instead of 10 s.
- **Test:** `tests/bugs/fixed/concurrent_opens_add_timeouts.py`.
- **Cost:** None.
