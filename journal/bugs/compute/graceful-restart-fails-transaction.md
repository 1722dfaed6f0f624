# A graceful restart failed the open SQL write transaction

- **Found by:** A tester.
- **Symptom:** A replica exited 30 to 70 ms after `SIGTERM`, and the `COMMIT` of its holder failed.
- **Cause:** The shutdown drained the client port, but not the write lock.
- **Fix:** A stopping replica or primary grants no new hold, and waits for the current one before it closes its port.
- **Test:** `tests/bugs/fixed/graceful_restart_fails_transaction.py`.
- **Cost:** An idle holder delays the exit until 6.5 s after the signal, by default.
