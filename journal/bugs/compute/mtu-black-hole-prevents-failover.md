# A primary that could not deliver its appends was never replaced

- **Found by:** The tester of the write lock's fixes.
- **Symptom:** With its packets of over 1,400 bytes dropped, a primary committed nothing for 25 s beside a candidate.
- **Cause:** A regression of [the heartbeat thread](../../design/writer-heartbeats.md), whose small packets still arrived.
- **Fix:** The thread pauses while the writer's own thread runs and its call is late or reconnecting. The log then judges by that call. The candidate took over in 1.6 s.
- **Test:** `tests/bugs/fixed/mtu_black_hole_prevents_failover.py`.
- **Cost:** By the source, a writer that crashes after an append has been late for 4 s can be reported as silent instead of gone. An embedded successor then needs `takeover=1`.
