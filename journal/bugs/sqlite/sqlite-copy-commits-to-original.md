# A connection to a restored copy used the original

- **Found by:** The clients' tester, and a review of the Rust client's fix.
- **Symptom:** A process that had a database open read and committed to it through the URI of its restored copy.
- **Cause:** The process's computes were found by database id, which a copy shares.
- **Fix:** A compute is reused only if the cluster also has one of its log addresses.
- **Test:** `tests/bugs/fixed/sqlite_copy_commits_to_original.py`.
- **Cost:** An alias gave a process two computes: see [alias-opens-second-compute.md](alias-opens-second-compute.md).
