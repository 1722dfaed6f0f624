# A mock's link slowed down on a busy machine

- **Found by** a developer: `holds_commits_back_while_the_link_queues_but_not_behind_waiting_commits` failed 12 of 21 runs on two busy cores.
- **Cause:** the mock slept 1 ms for each request, which took 3 ms on an idle machine and longer on a busy one. Every timed failure came after over 7 s, when the client closed the connection, probably for an overdue `CLUSTER.NODES` behind the backlog.
- **Fix:** the mock reads in large blocks and keeps a schedule of 2 ms for each request, so late timers do not add up. The callers and assertions are unchanged.
- **Test:** beside 30 busy processes on two cores, 4 of 4 runs failed before, and 8 of 8 pass now.
