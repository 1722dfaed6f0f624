# A node with proxies for two log nodes cannot start through the third

- **Found by:** the tester of marks.
- **Symptom:** In a cluster that was never restored, a replica or page node had one log node's own address, and proxies for the others. While the proxies were down, it did not become ready after a restart (L19).
  The replica logged "the node may belong to another copy of the database". With a proxy for the third too, or a build from before `24805b6`, both were ready in 0.3 s.
- **Cause:** `fetch_restore` accepts a single answer only if `shared_count` is 0 or 3, even if that node has every position that the caller has saved. A cold client of a copy that reuses one address also has a count of 1.
- **Fix:** None yet.
- **Test:** `tests/bugs/open/partly_proxied_node_is_refused.py`.
