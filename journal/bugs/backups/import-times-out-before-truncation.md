# An import that fills the log's disks fails before they are truncated

- **Found by:** the runbooks' tester.
- **Promise:** To restore a backup, deploy a new cluster and run `porthold import`. The log's sizing rule depends on the commit rate, not on the size of the data.
- **Symptom:** With the default settings and log disks of 1,500 MiB, the import of 900 MiB ended with `the log has had no room for records for 60s`,
  and the cluster served nothing. 0.3.0 does the same. With `log_retention=20s`, that import took 56 s and succeeded.
- **Cause:** An import appends as fast as the log accepts records, and the log keeps them for `log_retention`, which is 120 s. If the disks become low
  in the first minute, `ImportWriter::append_record` reaches its `STALL_TIMEOUT` of 60 s before the first truncation.
  `CommitWriter::commit_batch` has the same timeout for raw pages.
- **Fix:** Both wait for `log_retention` plus 60 s while the log is overloaded. Other failures keep 60 s.
- **Cost:** An import into a log that stays full fails that much later.
- **Tests:** `append_waits_for_a_full_log_beyond_log_retention`, and `tests/bugs/fixed/raw_import_times_out_before_truncation.py`, which takes minutes.
  Only the script covers raw pages.
