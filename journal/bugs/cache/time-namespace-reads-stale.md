# A reader in another time namespace took stale snapshots

- **Found by:** A tester of attached readers.
- **Symptom:** 8 s after a failover, a reader whose boot clock was behind still got a `MIN` snapshot of the paused primary, and SQLite the old balance.
- **Cause:** The reader compared its own `CLOCK_BOOTTIME` with a reading of the node's.
- **Fix:** The node also publishes the wall-clock time at which its boot clock was 0. A reader that finds another origin asks the node. It checks at each snapshot, so a fork or `setns` needs no handshake. A step of the wall clock costs requests for one `status_interval`. An offset from the handshake was rejected, since a child can change its namespace and never connect.
- **Cost:** One more clock reading for each `MIN` snapshot. A reader in another namespace, or on a node of 0.5.0, sends a request for each.
- **Test:** `tests/bugs/fixed/time_namespace_reads_stale.py`, and `suspended_machine_reads_stale.py` for a forked child.
