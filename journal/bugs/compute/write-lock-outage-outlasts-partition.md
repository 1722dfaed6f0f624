# A replica's SQL writes stayed down after a partition

- **Found by:** A tester.
- **Symptom:** After a partition of 15 s between a replica and the primary, writes failed for 11 s more.
- **Cause:** The replica's one connection to the lock had no heartbeats, so it waited for TCP's next retransmission.
- **Fix:** Both ends send heartbeats. After 1 s without a byte the replica opens a second connection, and changes to it if the primary answers there first. Closing the old one at once would end a hold whenever the primary pauses. Writes resumed 0.7 s after the partition.
- **Test:** `tests/bugs/fixed/write_lock_outage_outlasts_partition.py`.
- **Cost:** Five small frames a second each way, for each replica that has had a writer. A primary of 0.5.0 sends none, and is waited for as before.
