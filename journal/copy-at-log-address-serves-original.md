# A marked copy at a stopped log node's address serves the original's computes

- **Found by:** the upgrades' tester, as a variant of [copy-redirects-embedded-compute.md](copy-redirects-embedded-compute.md).
- **Promise:** `LATEST` includes every acknowledged commit while one log node and one page copy are down. No document forbids a copy at their addresses.
- **Symptom:** A marked copy reused the addresses of the stopped `log-0` and `page-0`, and its `log-0` led. A cold replica of the original answered `LATEST` with the copy's older balance:
  in 6 of 8 runs, and in 10 of 10 while the original's log was paused.
- **With only the address of `log-0`:** The original's computes stopped, and its page copies failed. Its restarted `log-1` logged `this disk is from before the restore: delete its directory`.
  In another run, a replica that had reached both logs made the original's report lost records, and no commit succeeded afterwards.
- **Cause:** The copy's node has the same database id and Raft id, and nothing compares its member addresses with the caller's. So the original's processes take it for their own log after a restore.
- **Open.** A fix to try: let a process accept a restore's gap only once most of the log nodes in its own cluster file have it.
- **Test:** `tests/bugs/open/copy_at_log_address_serves_original.py`.
