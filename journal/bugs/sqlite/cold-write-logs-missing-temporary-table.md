# A cold write logged a temporary table as missing

- **Found by:** a test of the error log.
- **Symptom:** SQLite's error log got `no such table` for a write that succeeded.
- **Cause:** The dry run's private connection has none of the caller's temporary or attached databases.
- **Fix:** A connection that has either gets a dry run only of a write that names no table but its target.
- **Test:** `cold_write_that_reads_a_temporary_table_logs_no_error`.
- **Cost:** On such a connection, cold scripts and writes with a `FROM` clause fetch under the write lock.
