# A bulk load with no `TIMEOUT` is refused in part (half open)

- **Found by:** The review of known bugs.
- **Symptom:** A pipeline with no `TIMEOUT` gets `OVERLOADED` after a stall of 0.5 s, which a failover of the log exceeds, or at under 8,000 operations a second.
- **Cause:** The [rule that sheds a backlog](untagged-backlog-persists.md) took one stall for slow service.
- **Fix:** One stall of up to 1 s, the default timeout, is left out of the measurement.
- **Open:** The slow rate. `untagged_backlog_commits_late` requires that 10,000 pipelined commits at 2,000 a second are shed, and a bulk load at that rate sends the same bytes. Only a `TIMEOUT` tells them apart.
- **Test:** `one_stall_sheds_no_pipeline_but_a_second_does`, and `tests/bugs/open/slow_bulk_load_without_timeout_is_refused.py`.
- **Cost:** A backlog that begins with a stall is shed up to 1 s later.
