# A flood of TLS handshakes fails commits

- **Found by:** the tester of the ports' limits.
- **Symptom:** Clients with no token kept 18,000 connections to the primary's client port, each with a ClientHello. Only 10 of 26 commits succeeded. It predates the bounds on sockets and CPU time.
- **Cause:** Once the unauthenticated share is full, the ledger scanned all of its accounts for each eviction. A profile shows that scan on the first worker.
- **Fix:** One scan of that share evicts one more account for each 128 that it has. The acceptor still runs on the first worker, outside its rounds.
- **Test:** `tests/bugs/fixed/handshakes_fail_commits.py`.
- **Cost:** A full unauthenticated share closes up to 1/128 of its connections more than it must, those with the highest scores. A scan allocates 24 bytes for each account.
