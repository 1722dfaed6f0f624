# Discovery resets a slow read

- **Found by:** the failover tester, while reviewing [mock-link-slows-under-load.md](../tests/mock-link-slows-under-load.md).
- **Symptom:** A read whose reply takes 14 s was retried 6 times, and failed at its timeout of 28 s. A plain connection got the reply. With one replica, a reply of 17 s took 46 s. A backlog of 400 commits of 8 KiB was retried 1,214 times.
- **Cause:** Discovery's request has a deadline of 1 s, and queues behind the transfer. 5 s later `handle_tick` calls its reply overdue, although bytes keep arriving. [discovery-resets-large-commit.md](discovery-resets-large-commit.md) extended that limit only for commits of at least 16 KiB.
- **Open.** A fix to try: no reply is overdue while its connection makes progress.
- **Fix:** When a request is late, each connection gets a probe: a `PING` that queues behind it. The 5 s count from the last input of a connection whose probe was unanswered. Counting any input would never find a lost reply, since heartbeats keep arriving.
- **Second cause:** With only that, the script still failed 4 of 4 runs: a short silence resent the read, behind its own reply. A read now leaves a silent node only if another is reachable, and 5 of 5 runs passed. With another node, such a silence still restarts the read there.
- **Test:** `a_reply_that_is_queued_behind_a_slow_one_does_not_break_the_connection`, `a_read_is_not_resent_behind_itself_after_a_stall_of_the_only_node`, and `tests/bugs/manual/discovery_resets_slow_read.py`.
- **Cost:** A `PING` on each connection after a late reply. One dead connection of several is replaced only after the transfers on the others.
