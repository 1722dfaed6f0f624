# A distant replica never served

- **Found by** a check of other systems' bug reports: at a round trip of 650 ms, a replica stayed `LOADING`.
- **Cause:** each status request had 500 ms. Also, TCP and TLS shared 1 s, and a call with a new connection, which takes four round trips, had 2 s.
- **Fix:** a status request gets twice the duration of the last, from 0.5 to 2 s. TLS is outside TCP's timeout. Attempts on the log and on page nodes are extended by three times the duration of the last TCP handshake.
- **Test:** `tests/bugs/fixed/distant_replica_never_serves.py`. Its proxy does not delay the TCP handshake and it has no TLS, so only the status timeout is tested.
- **Cost:** a node whose TLS handshake is silent is given up after 5 s instead of 1 s, unless the call's own timeout is shorter. A round trip of 1 s or more still fails.
