# A clean restart of all nodes can undo a promotion

- **Found by:** the tester of [the fix that caused it](../sqlite/short-open-fails-after-log-election.md).
- **Promise:** Only `StartRole::PrimaryIfLastWriter` states it: a promoted replica that restarts takes the role again.
- **Symptom:** After `promote`, `SIGTERM` to every node and a start of all together, `primary` had the role in 6 of 12 restarts, and in 0 of 20 before that fix. One node was the primary each time.
- **Cause:** A new log leader no longer reports a writer that closed itself as active for 1 s. That second let the last writer go first. Now it races with the `primary` node.
- **Fix:** Only an embedded writer's close ends that second. A writer with an address keeps it, as before.
- **Tests:** `new_leader_gives_a_closed_node_time_to_take_its_role_again` fails without the fix. `tests/bugs/manual/restart_undoes_promotion.py` uses real processes.
