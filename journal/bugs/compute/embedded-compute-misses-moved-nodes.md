# An embedded compute never found a moved node

- **Found by:** Two testers, of the clients and of the operator's tools.
- **Symptom:** After both page nodes, or all log nodes, were replaced at new addresses, a running SQLite process could not read, even on a new connection.
- **Cause:** Only a node's `SIGHUP` changed the addresses that a process connects to.
- **Fix:** An embedded compute asks one log or page node for `/cluster` every 5 s, and redirects its connections. It follows a node only if the cluster has advertised the address that it uses, so addresses of proxies stay. Rereading the cluster file was rejected: an open by `address` has none, and the file may come to name a restored copy.
- **Test:** `embedded_compute_misses_moved_nodes.py` and `embedded_compute_keeps_old_addresses.py` in `tests/bugs/fixed`.
- **Cost:** One HTTP request every 5 s. A process that reaches no admin port while the nodes move must still reopen.
