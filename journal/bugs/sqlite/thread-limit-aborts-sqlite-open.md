# A limit on threads aborted an embedded open

- **Found by:** a tester of resource limits.
- **Symptom:** The application's process aborted in `sqlite3_open`.
- **Cause:** `Scope::spawn` panics if no thread can start.
- **Fix:** The open fails with `UNAVAILABLE`. An embedded compute's runtime keeps a blocking thread. In an exit handler, which needs a temporary thread, a close skips its orderly shutdown if it gets none, and a query waits for one.
- **Test:** `thread_limit_aborts_sqlite_open`.
- **Cost:** One more idle thread for each embedded compute.
