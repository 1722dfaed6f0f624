# Turning `warm_restart` off kept the old cache

- **Found by** the cache's tester: the compute's memory doubled.
- **Cause:** only `--cold` removed the file.
- **Fix:** a compute without `warm_restart` removes it at start.
- **Test:** `tests/bugs/fixed/disabled_warm_restart_keeps_file.py`.
- **Cost:** none.
