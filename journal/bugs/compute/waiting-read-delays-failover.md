# After `SIGTERM`, one waiting read stops all commits for 7.5 s

- **Found by** the tester of `shutdown-drops-running-request.md`'s fix. With one `PAGE.READ MIN` waiting on the primary, the candidate
  took over after 7.8 s. It took 2.3 s before that fix, and takes 0.3 s without the read.
- **Cause:** `ComputeNode::shut_down` closed the log's writer only after the port had drained. Until then the node accepted no commit, and
  its heartbeats kept candidates waiting.
- **Fix:** the node resigns after 2 s, as it did before, while the reads go on.
- **Test:** `tests/bugs/fixed/waiting_read_delays_failover.py`.
- **Cost:** a commit that has not been sequenced by then is refused.
