# SSD tiers that caught up filled the log's links

- **Found by:** A tester.
- **Symptom:** Six restarted replicas replayed 40 MiB each over links of 5 MB/s, and about 30% of commits got `OVERLOADED`.
- **Cause:** Each tier subscribed to the log with no regard for commits.
- **Fix:** A tier that receives under 8 MB/s asks the log whether its commits are late. If so, it drops the pages in the log's page sets instead of replaying. No commit of the script fails now.
- **Test:** `abandons_a_slow_replay_only_if_the_log_is_congested` in `porthold-ssd`, and `tests/bugs/manual/ssd_catch_up_fails_commits.py`.
- **Cost:** On a congested link, a tier loses the pages that changed while it was down.
