# A revoked token kept its connections

- **Found by** a review of the project's caveats.
- **Symptom:** after `--rotate finish`, connections of the old token read and committed until their node restarted.
- **Cause:** RESP, framed and attached connections, and gRPC streams, checked their token once.
- **Fix:** each accepted connection has a `Grant`, which a reload revokes. See [credential-rotation](../../design/credential-rotation.md). A process that has mapped the cache keeps that mapping.
- **Test:** `tests/bugs/fixed/revoked_token_keeps_connections.py`.
- **Cost:** `finish` closes a Redis client that has not sent `AUTH` again, and the framed connections between nodes, which reconnect. Replicas count each other as absent for up to 1.5 s meanwhile.
