# A connection to a forwarded copy commits to the original

- **Found by:** the failover tester. The fix of [alias-opens-second-compute.md](../sqlite/alias-opens-second-compute.md) caused it, and lists it as a cost.
- **Symptom:** A marked copy runs on another machine with the same loopback cluster file. A `DELETE` through forwarded ports empties the original's table, and leaves the copy's.
- **Cause:** `is_alias` takes equal advertised addresses for the same nodes. Loopback and container addresses are not unique.
- **Fix:** The two logs must also have the same gaps. A marked restore adds one. An unmarked copy with the original's advertised addresses still passes.
- **Test:** `tests/bugs/fixed/forwarded_copy_commits_to_original.py`.
- **Cost:** An open through an alias makes one more connection to the log.
