# A change of the log's leader and of the primary dropped holds

- **Found by:** A tester of the fix for holds behind relays.
- **Symptom:** With seven replicas, the log's leader restarted and a promotion followed before the hold's next renewal. The held LSN then got `TOOOLD` within its `retention`.
  So did a long read if the log and the primary restarted together.
- **Cause:** A new leader had no holds. Only a compute that had the old leader's status bridged that, and neither a relay's child nor a new process has one.
- **Fix:** The log [replicates and saves its holds](../../design/snapshot-holds.md#the-design). A hold that began in the last 2 s before every log node crashes can still be lost.
- **Test:** `the_next_leader_continues_the_holds` and `holds_outlive_a_restart_of_every_node` in `porthold-log`, and `tests/bugs/fixed/promote_after_log_restart_drops_hold.py`.
- **Cost:** While a read holds an LSN, each heartbeat and the manifest have up to 18 more entries of about 12 bytes. Release 0.5.0 ignores both fields.
