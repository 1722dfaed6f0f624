# Stale DNS stopped SQL writes through replicas

- **Found by:** A tester.
- **Symptom:** After the primary's name had resolved to another compute for 4 s, writes failed until each replica restarted.
- **Cause:** Any compute accepted the connection and refused each writer on it, so the replica never resolved the name again.
- **Fix:** A compute that is not the primary closes the connection. The primary's first heartbeat has its epoch, which the replica checks before it forwards a writer.
- **Test:** `tests/bugs/fixed/stale_dns_stops_sql_writes.py`.
- **Cost:** A new connection waits for one more frame.
