# The Unix socket ignored the umask

- **Found by** the tester who reviewed the code: another user got `Permission denied` with umask 000.
- **Cause:** the process sets its umask to 077 at start, to keep its files private.
- **Fix:** it keeps the earlier umask, passes it to the nodes of `up`, and applies it to the socket.
- **Test:** `tests/bugs/fixed/unix_socket_ignores_umask.py`.
- **Cost:** none.
