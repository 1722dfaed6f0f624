# A stalled standard error stopped commits

- **Found by** a check based on systemd's bug reports.
- **Cause:** workers wrote log lines themselves.
- **Fix:** one thread writes them from a bounded queue. An exit or a panic waits up to 2 s for it.
- **Test:** `tests/bugs/fixed/failing_standard_error.py`.
- **Cost:** past 4,096 queued lines, lines are dropped and counted. `SIGKILL` loses the queued ones.
