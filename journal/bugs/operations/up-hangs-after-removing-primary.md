# `up` hung after it removed the last primary

- **Found by** the tester of the operator's tools: `up --replicas 1` waited for 300 s.
- **Cause:** a log that has just started reports its last writer as active, so `primary` left it the role. Also, `remove-replica` asked only the node itself whether it was the primary, which a stopped one denied.
- **Fix:** `up` promotes `primary` if the last writer is a node that the file lacks. Without a candidate, `remove-replica` asks the log.
- **Test:** `up_hangs_after_removing_primary.py` and `stopped_primary_is_removed.py` in `tests/bugs/fixed`.
- **Cost:** `remove-replica` waits 5 s for a log that is down, and then proceeds.
