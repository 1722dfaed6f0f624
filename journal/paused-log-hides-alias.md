# A pause of the log hides an alias

- **Found by:** the failover tester. The fix of [alias-opens-second-compute.md](alias-opens-second-compute.md) lists it as a cost.
- **Symptom:** The log paused for 6 s while a reader in the primary's process opened. The open succeeded, and the reader then missed 50 of 50 acknowledged commits.
- **Cause:** `is_alias` takes no answer for another cluster, also from the cluster that is being opened.
- **Open.** A fix to try: the open needs that cluster anyway, so wait for it until the deadline, and then fail.
- **Test:** `tests/bugs/open/paused_log_hides_alias.py`.
