# A copy's primary commits to its original, or stops it

- **Found by:** the tester of [the fix for the other direction](copy-at-log-address-serves-original.md). It is a remainder of that bug.
- **Promise:** A marked copy may reuse the address of one stopped node of its original (`docs/internals/log-service.md`).
- **Symptom:** A copy ran at the addresses of the original's `log-0` and `page-0`. It stopped, those nodes returned, and the copy's `primary` started again.
  - With `--cold`, it fenced the original's primary, and its payment of 5,000 went into the original (12 of 12 runs). With only the address of `log-0`, it still fenced that primary (1 run).
  - Without `--cold`, two log nodes of the original failed with `the log has lost committed records` (3 of 3 runs).
  - While the copy's other two log nodes ran, three cold starts did no harm.
- **Cause:** `check_identity` accepts every client if the node has no marked restore, whatever the client's addresses. So one node of the original takes the copy's observation, and forwards its claim.
- **Fix:** Every node, restored or not, refuses a client with other addresses until that presents the node's last restore. The client learns it from the log's replies,
  or else asks its nodes. It believes most of them, or one whose log has had all of the client's addresses. For that, the manifest lists the last 32 log addresses since its mark.
- **Failed attempts:**
  - A background task asked the nodes. A stream outlives its client and so that task, and then never started. The refused attempt now asks by itself.
  - A majority for every client. One that starts behind proxies and reaches one follower could not start, which existing tests showed. It now believes a single unrestored node after 250 ms,
    if they share no address and the node has every position that the client has saved.
- **Cost:** A process with other addresses makes four more connections at its start. A cluster file from before two log nodes moved under an earlier release no longer reaches the log through the third.
- **Still open:** A cold start of the copy's primary, while its own log does not answer, if it reaches the unrestored original through an alias or a proxy, or if the original has had all three of its addresses.
  It then sends what a client of the original would. `tests/bugs/fixed/proxied_copy_commits_to_original.py` shows it with the alias `localhost`: a payment of 5,000 goes into the original.
  Without the alias, that primary stays `loading`. The case of all three addresses was not run.
- **Changed fixture:** `connect_with_limit` counts and limits connections only after that confirmation, which would otherwise use up the four that one test cuts short.
- **Tests:** `client_of_a_stopped_copy_neither_uses_nor_fails_the_original_at_one_of_its_addresses`, `old_cluster_file_reaches_the_log_through_the_only_node_that_has_not_moved`,
  and `tests/bugs/manual/copy_primary_fences_original.py`.
