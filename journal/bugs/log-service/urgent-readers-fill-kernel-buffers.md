# Stuck readers fill the kernel's send buffers

- **Found by:** the tester of the ports' memory budgets and of the rotation.
- **Symptom:** 500 read-only subscribers that stopped reading took a log node past its memory rule, if the kernel's buffers count, as in a container.
- **Cause:** Only the standard class of a log node had `TCP_NOTSENT_LOWAT`, and a client chooses its class. Page nodes' gRPC calls and the admin port had none. A closed socket kept its queue for minutes.
- **Fix:** Every accepted gRPC and admin connection has the limit. A limited connection that closes while a write is blocked is reset. Any other, and an admin request, has a `TCP_USER_TIMEOUT` of 10 s.
- **Test:** `tests/bugs/fixed/urgent_readers_fill_kernel_buffers.py`.
- **Cost:** An admin client that accepts nothing of its reply for 10 s loses it.
