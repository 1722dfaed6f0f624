# A connection to a forwarded copy commits to the original

- **Found by:** the failover tester. The fix of [alias-opens-second-compute.md](alias-opens-second-compute.md) caused it, and lists it as a cost.
- **Symptom:** A marked copy runs on another machine with the same loopback cluster file. A `DELETE` through forwarded ports empties the original's table, and leaves the copy's.
- **Cause:** `is_alias` takes equal advertised addresses for the same nodes. Loopback and container addresses are not unique.
- **Open.** A fix to try: compare what a copy cannot share, such as a random id of each log process, or the lineage.
- **Test:** `tests/bugs/open/forwarded_copy_commits_to_original.py`.
