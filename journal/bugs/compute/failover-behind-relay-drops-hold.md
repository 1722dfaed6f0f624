# A failover behind a relay dropped every hold

- **Found by:** A tester.
- **Symptom:** With over six replicas, a failover or `promote` ended every long read with `TOOOLD`.
- **Cause:** Only the log's own status carries the held LSN. A candidate took its statuses from a relay, and advanced the horizon as soon as it was the primary.
- **Fix:** A new primary advances the horizon only after the log itself has answered a status request. Commits do not wait for that.
- **Test:** `tests/bugs/fixed/failover_behind_relay_drops_hold.py`.
- **Cost:** One status request for each promotion.
