# `SIGTERM` dropped a running request after 2 s

- **Found by** a comparison of the documents (CON23): a node has 10 s for its work in progress. A read with `TIMEOUT 4000` lost its connection.
- **Cause:** the client port had 2 s of them.
- **Fix:** it has 7.5 s. The rest is for closing the writer and saving the hot list.
- **Test:** `tests/bugs/fixed/shutdown_drops_running_request.py`.
- **Cost:** a long request, or a client that does not read, delays the exit by up to 5.5 s more.
  A local cluster's supervisor still kills such a node after 3 s.
