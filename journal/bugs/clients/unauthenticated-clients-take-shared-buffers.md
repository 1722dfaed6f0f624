# Clients with no token took the shared buffers

- **Found by** a tester of the clients.
- **Symptom:** 4,500 connections added 1,128 MiB to the primary, and every commit of 256 KiB got `OVERLOADED`.
- **Cause:** errors reserved nothing, so each connection kept 256 KiB of unread `NOAUTH` replies. Nothing bounded the sum of the connections' own buffers.
- **Fix:** a connection closes after 8 KiB of replies without a token, and what it keeps is charged to its token's share. The same script adds 22 MiB. See [client-port-memory](../../design/client-port-memory.md).
- **Test:** `tests/bugs/fixed/unauthenticated_clients_take_shared_buffers.py`, `tests/bugs/fixed/unread_replies_exhaust_compute_memory.py`.
- **Cost:** a client that ignores about 130 errors before `AUTH` is disconnected.
