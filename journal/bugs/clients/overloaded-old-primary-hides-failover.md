# An overloaded old primary hid a failover

- **Found by:** a tester of the clients.
- **Symptom:** A light client kept committing to an isolated primary for up to 5 s after its successor was elected.
- **Cause:** The isolated primary's queue was full, so it refused each commit at once. Only a late or failed commit started a search, and `OVERLOADED` did not.
- **Fix:** `OVERLOADED` starts a search too, also for a forwarded commit.
- **Test:** `overloaded_old_primary_hides_failover`.
- **Cost:** By reading, a client that is refused sends the other computes up to five small commands every 0.9 s, and the primary none.
