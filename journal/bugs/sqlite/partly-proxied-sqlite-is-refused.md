# A partly proxied SQLite process is refused

- **Found by:** The tester of gaps, in a review of `99c7249`.
- **Symptom:** With one log node's own address, and proxies that were down for the others, an open failed with "the node may belong to another copy" (L19).
- **Cause:** It is the limit of [a fix that was then undone](../restores/partly-proxied-node-is-refused.md): `matches_client_addresses` needs a caller that the cluster file names.
- **Fix:** None yet.
- **Test:** `tests/bugs/fixed/partly_proxied_sqlite_is_refused.py`.
