# A leader with a slow disk stopped commits repeatedly

- **Found by:** A tester.
- **Symptom:** With 12 MB/s on the leader's disk and 20 MB/s of log, nothing committed for up to 4 s in every 9 to 15 s.
- **Cause:** The leader takes no append while 128 MiB wait for its disk, and it stepped down only if one write took 15 s.
- **Fix:** It resigns once that has lasted two election timeouts while every follower has the whole log. The backoff is that of lossy links.
- **Test:** `tests/bugs/manual/slow_leader_disk_stalls_commits.py`. CI has `a_leader_resigns_if_appends_wait_only_for_its_own_disk` in `porthold-log`, which stalls the disk with a file lease.
- **Cost:** One stall and one election. In the script, the eight commits in flight got `UNKNOWN`.
