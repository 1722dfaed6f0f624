# Late commits stopped the discovery of replicas

- **Found by:** a tester of the clients.
- **Symptom:** A client that reached only the primary never found a new replica while its commits took over 200 ms.
- **Cause:** Each request for a search restarted the refresh timer, and with no other node the search did nothing.
- **Fix:** The refresh has a deadline, which only a refresh or a real search moves.
- **Test:** `late_commits_stop_discovery`. The replica is found after about 4 s.
- **Cost:** None.
