# A replica's SQL writes stayed down after a partition

- **Found by:** A tester.
- **Symptom:** After a partition of 15 s between a replica and the primary, writes failed for 11 s more.
- **Cause:** The replica's one connection to the lock had no heartbeats, so it waited for TCP's next retransmission.
- **Fix:** Both ends send heartbeats. After 1 s without a byte the replica opens a second connection, and changes to it if the primary answers there first. Closing the old one at once would end a hold whenever the primary pauses.
  The primary's heartbeats answer the replica's bytes, since TCP backs off in each direction by itself.
- **Failed attempt:** The first version expected heartbeats only on a connection of protocol version 8, and failed 1 of 36 runs as before. A connection's version is the cluster version
  that its ends knew when it opened, which is 7 just after a start and during an upgrade. It now depends on the peer's newest version.
- **Test:** `tests/bugs/fixed/write_lock_outage_outlasts_partition.py`, and a tester's `tests/bugs/fixed/stalled_upload_outlasts_fault.py` for a stall in one direction.
- **Cost:** Five small frames a second each way, for each replica that has had a writer. A primary of 0.5.0 sends none, and is waited for as before.
