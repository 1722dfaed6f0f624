# A rotation skipped a discovered replica

- **Found by** a tester of the operator's tools.
- **Symptom:** all three steps succeeded although a replica had the old files, and the old token then committed through it.
- **Cause:** only the nodes of the operator's cluster file were checked, and the replica's connection to the primary stayed authenticated.
- **Fix:** each checked node lists the computes that it is in contact with, at `/computes`, and those are checked too. With `--force`, the primary closes the replica's connection.
- **Test:** `tests/bugs/fixed/rotation_skips_discovered_replica.py`, `tests/bugs/fixed/revoked_token_keeps_connections.py`.
- **Cost:** every node must run this release before a rotation.
