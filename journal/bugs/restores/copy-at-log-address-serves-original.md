# A marked copy at a stopped log node's address serves the original's computes

- **Found by:** the upgrades' tester, as a variant of [copy-redirects-embedded-compute.md](copy-redirects-embedded-compute.md).
- **Promise:** `LATEST` includes every acknowledged commit while one log node and one page copy are down. No document forbids a copy at their addresses.
- **Symptom:** A marked copy reused the addresses of the stopped `log-0` and `page-0`, and its `log-0` led. A cold replica of the original answered `LATEST` with the copy's older balance:
  in 6 of 8 runs, and in 10 of 10 while the original's log was paused.
- **With only the address of `log-0`:** The original's computes stopped, and its page copies failed. Its restarted `log-1` logged `this disk is from before the restore: delete its directory`.
  In another run, a replica that had reached both logs made the original's report lost records, and no commit succeeded afterwards.
- **Cause:** The copy's node has the same database id and Raft id, and nothing compares its member addresses with the caller's. So the original's processes take it for their own log after a restore.
- **Fix:** A node with a marked restore, most of whose log addresses differ from the caller's, counts as down until the restore is confirmed.
  - A client sends its addresses and the restore that most of its nodes have reported. The node refuses any other before it records the observation. The client then asks its nodes with `READ_IDENTITY`.
  - A recovering node ignores such a peer, unless it or the third node has joined that restore.
  - In the other direction, the copy's leader made the original's `log-0` fail once that had its address back. A node now refuses a Raft message whose term is a restore ahead of its own.
- **Rejected:** Equal addresses as a requirement, since nodes move and sit behind proxies. Confirmation for every client, since one that reaches a single node could never start after a restore.
- **Tests:** `marked_copy_at_the_address_of_a_stopped_node_counts_as_down`, `node_at_the_address_of_a_marked_copy_refuses_its_raft_messages`, and `tests/bugs/manual/copy_at_log_address_serves_original.py`.
- **Cost:** Each call's first request has the three addresses. After a marked restore, a process that names most log nodes differently, as through proxies, is refused once, and must reach two of them to start.
- **Not covered, by reading and not reproduced:** An unmarked copy, and one at two of the three addresses, pass for the original.
  A client cannot tell the second from a restore in place after which one node moved. Restore ids have since [replaced the comparison of terms](copy-fails-restored-log-node.md).
  Neither is a known issue: `docs/internals/log-service.md` keeps apart only a marked copy that shares one log address.
