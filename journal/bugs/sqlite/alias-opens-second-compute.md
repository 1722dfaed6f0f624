# An alias of the log nodes gave a process a second compute

- **Found by:** the tester of the SQLite fixes.
- **Symptom:** A reader that opened `127.0.0.1` missed 50 of 50 commits of a primary in its process that had opened `localhost`.
- **Cause:** `is_same_cluster` compared address strings.
- **Fix:** If an open cluster has the same database id and no log address in common, the addresses that the log nodes of each advertise are compared.
- **Test:** `tests/bugs/fixed/alias_opens_second_compute.py`.
- **Cost:** Such an open asks the admin ports of both, for up to 3 s each. If one side does not answer, the process gets two computes. A copy whose nodes advertise the original's log addresses, and is reached through a proxy, is taken for the original.
