# A new credentials directory was not durable

- **Found by** the tester of archives, in a trace of `porthold credentials`.
- **Symptom:** The command synced each file and their directory, but not its parent. A power loss could remove the authority's key after its certificates had been distributed.
- **Cause:** It called `create_dir_all` instead of the shared `create_directory`. The other direct callers create directories for log output, or sync the parent themselves.
- **Fix:** It calls `create_directory`, which costs one sync.
- **Test:** `tests/bugs/fixed/credentials_directory_not_synced.py`.
