# A flood of TLS handshakes fails commits

- **Found by:** the tester of the ports' limits.
- **Symptom:** Clients with no token kept 18,000 connections to the primary's client port, each with a ClientHello. Only 10 of 26 commits succeeded. It predates the bounds on sockets and CPU time.
- **Cause:** Once the unauthenticated share is full, `Ledger::find_victim` scans all of its accounts for each eviction. A profile shows that scan on the first worker.
- **Fix:** Open, and not attempted. One scan could choose a batch of accounts to evict.
- **Test:** `tests/bugs/open/handshakes_fail_commits.py`.
