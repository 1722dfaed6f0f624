# A node with proxies for two log nodes cannot start through the third

- **Found by:** the tester of marks.
- **Symptom:** In a cluster that was never restored, a replica or page node had one log node's own address, and proxies for the others. While the proxies were down, it did not become ready after a restart (L19).
  The replica logged "the node may belong to another copy of the database". With a proxy for the third too, or a build from before `24805b6`, both were ready in 0.3 s.
- **Cause:** `fetch_restore` accepts a single answer only if `shared_count` is 0 or 3, even if that node has every position that the caller has saved. A cold client of a copy that reuses one address also has a count of 1.
- **Left open in 0.4.0.** 99c7249 believed the single answer if both cluster files had the same address for the caller, which had a saved position, or for every compute and page node.
  It was undone, since it let [a copy commit to its original](unstarted-copy-commits-to-original.md). The rule for a saved position alone left the script failing in 2 of 3 runs.
  The other rule, applied to unnamed clients too, let the reader of a copy through.
- **Test:** `tests/bugs/fixed/partly_proxied_node_is_refused.py`.
- **Fixed in 0.5.0** by [incarnations](../../design/incarnations.md). The script is now in `tests/bugs/fixed`.
