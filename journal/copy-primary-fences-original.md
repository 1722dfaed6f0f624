# A copy's primary commits to its original, or stops it

- **Found by:** the tester of [the fix for the other direction](copy-at-log-address-serves-original.md). It is a remainder of that bug.
- **Promise:** A marked copy may reuse the address of one stopped node of its original (`docs/log-service.md`).
- **Symptom:** A copy ran at the addresses of the original's `log-0` and `page-0`. It stopped, those nodes returned, and the copy's `primary` started again.
  - With `--cold`, it fenced the original's primary, and its payment of 5,000 went into the original (12 of 12 runs). With only the address of `log-0`, it still fenced that primary (1 run).
  - Without `--cold`, two log nodes of the original failed with `the log has lost committed records` (3 of 3 runs).
  - While the copy's other two log nodes ran, three cold starts did no harm.
- **Cause:** `check_identity` accepts every client if the node has no marked restore, whatever the client's addresses. So one node of the original takes the copy's observation, and forwards its claim.
- **Open.** A fix to try: also require a majority's confirmation for a `restore_id` of 0. Every client with other addresses would then need two log nodes to start.
- **Test:** `tests/bugs/open/copy_primary_fences_original.py`.
