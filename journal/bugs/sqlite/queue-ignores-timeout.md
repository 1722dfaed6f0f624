# `porthold_execute` used another connection's timeout

- **Found by:** The SQLite tester.
- **Symptom:** A call with `timeout_ms=1000` blocked for a whole outage of 15 s.
- **Cause:** The process's queue kept the timeout of the connection that started it, and a caller waited for the queue with no deadline.
- **Fix:** A caller ends its own wait: with `TIMEOUT` if its script can no longer commit, and otherwise with `UNKNOWN`. A commit gets the longest timeout of its scripts, and fetches and comparisons get the caller's.
- **Test:** `tests/bugs/fixed/queue_ignores_timeout.py`.
- **Cost:** A script whose group waits for another caller's slow script can get `UNKNOWN` instead of a late success.
