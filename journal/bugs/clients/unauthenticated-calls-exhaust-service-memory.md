# Calls with no token end a log or page node

- **Found by:** the tester of the clients and ports.
- **Symptom:** 150 TLS connections that each send 5,000 calls with no token, and read nothing, abort a node that has 1 GiB.
- **Cause:** Each refusal that the socket did not take kept its stream. A connection had 4,096 streams before authentication, and nothing bounded the sum.
- **Fix:** Unauthenticated connections share 32 MiB, and one that holds 128 KiB is not read. See [port-memory.md](../../design/port-memory.md).
- **Test:** `tests/bugs/fixed/unauthenticated_calls_exhaust_service_memory.py` and `unread_replies_exhaust_node_memory.py`.
- **Cost:** At most about 2,500 TLS handshakes can wait on a gRPC port, and 1,300 on an admin port. Further ones close the oldest.
