# After `SIGTERM`, one waiting read stops all commits for 7.5 s

- **Found by** the tester of `shutdown-drops-running-request.md`'s fix. With one `PAGE.READ MIN` waiting on the primary, the candidate
  took over after 7.8 s. It took 2.3 s before that fix, and takes 0.3 s without the read.
- **Cause:** `ComputeNode::shut_down` closes the log's writer only after the port has drained. Until then the node accepts no commit, and
  its heartbeats keep candidates waiting.
- **Open.** A fix to try: resign once no commit is running, or after 2 s, while the reads go on.
- **Test:** `tests/bugs/open/waiting_read_delays_failover.py`.
