# A node with proxies for two log nodes cannot start through the third

- **Found by:** the tester of marks.
- **Symptom:** In a cluster that was never restored, a replica or page node had one log node's own address, and proxies for the others. While the proxies were down, it did not become ready after a restart (L19).
  The replica logged "the node may belong to another copy of the database". With a proxy for the third too, or a build from before `24805b6`, both were ready in 0.3 s.
- **Cause:** `fetch_restore` accepts a single answer only if `shared_count` is 0 or 3, even if that node has every position that the caller has saved. A cold client of a copy that reuses one address also has a count of 1.
- **Fix:** The log node also returns its addresses for the computes and page nodes. Such a node believes the single answer if it has the same ones, or has a saved position and the same address for itself.
- **Failed attempts:** The first rule for unnamed clients too, which let the reader of a copy through in an existing test.
  Only the second rule. The script still failed in 2 of 3 runs, since it kills the replica right after its first start.
- **Rejected, by reading:** The saved position alone. A copy's compute that has not run since the copy has one too, and would commit to the original.
- **Limit:** An embedded compute, or a cold node that also has other addresses for a compute or page node, still needs two log nodes, since it sends what [a copy's primary](copy-primary-fences-original.md) would.
- **Not covered, by reading:** A copy's node that has never reached its own log, and reuses both its original's address and a log address that the original has taken back.
- **Cost:** One optional field in `LogIdentity`.
- **Tests:** `partly_proxied_node_starts_through_one_log_node_only_at_its_own_address` and `tests/bugs/manual/partly_proxied_node_is_refused.py`.
