# A pause of the log hides an alias

- **Found by:** the failover tester. The fix of [alias-opens-second-compute.md](alias-opens-second-compute.md) lists it as a cost.
- **Symptom:** The log paused for 6 s while a reader in the primary's process opened. The open succeeded, and the reader then missed 50 of 50 acknowledged commits.
- **Cause:** `is_alias` takes no answer for another cluster, also from the cluster that is being opened.
- **Fix:** The comparison first waits for the log that is being opened, until the open's deadline, and fails with it.
- **Test:** `tests/bugs/fixed/paused_log_hides_alias.py`.
- **Cost:** None. A process still gets two computes if the log answers and no admin port does.
