# A script's paused nodes could still commit

- **Found by** a developer: under load, one commit of `autocommit_returning_reports_failure.py` once raised no error.
- **Likely cause:** `kill` returns before `SIGSTOP` has stopped a process. The other threads run until the one that takes the signal gets a CPU, so the log can still commit.
- **Fix:** `signal_node` waits until the kernel reports the whole process as stopped.
- **Not a lost failure, as far as tested:** 96 more commits on an overloaded machine, half of them with the wait, all raised an error. The original failure was not repeated.
