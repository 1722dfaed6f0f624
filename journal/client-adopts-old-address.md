# The Rust client replaces a current address with an old one

- **Found by:** the requests' tester, by reading the fix of [client-misses-moved-primary.md](client-misses-moved-primary.md).
- **Promise:** A commit follows a failover.
- **Symptom:** A candidate was added again at a new address, and a client opened the current cluster file. The candidate restarted, and later took over. Every commit of that client then failed with `no primary is reachable`.
- **Cause:** While a node is unreachable, `apply_members` overwrites its address with the listed one. The primary had no `SIGHUP`, so it listed the old address, and no other compute was left to correct it.
- **Test:** `tests/bugs/open/client_adopts_old_address.py`.
