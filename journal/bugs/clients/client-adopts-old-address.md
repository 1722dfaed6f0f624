# The Rust client replaces a current address with an old one

- **Found by:** the requests' tester, by reading the fix of [client-misses-moved-primary.md](client-misses-moved-primary.md).
- **Promise:** A commit follows a failover.
- **Symptom:** A candidate was added again at a new address, and a client opened the current cluster file. The candidate restarted, and later took over. Every commit of that client then failed with `no primary is reachable`.
- **Cause:** While a node is unreachable, `apply_members` overwrites its address with the listed one. The primary had no `SIGHUP`, so it listed the old address, and no other compute was left to correct it.
- **Fix:** The client tries a node's last address and every one listed since, all at once, and keeps the one whose handshake succeeds.
- **Test:** `reconnects_to_a_restarted_node_that_is_listed_at_an_old_address`, and `tests/bugs/manual/client_adopts_old_address.py`.
- **Cost:** While one of a node's addresses drops packets, a failed attempt on the others is repeated only after the handshake's timeout of 5 s.
