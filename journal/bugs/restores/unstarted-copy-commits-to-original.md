# The primary of an unstarted copy commits to the original

- **Found by:** The tester of gaps, in a review of `99c7249`.
- **Symptom:** A marked copy kept the addresses of the primary, one log node and one page node. Its primary started while the original's services ran, and committed to the original.
  A build from before `99c7249` refuses it.
- **Cause:** `matches_client_addresses` accepts one log node's answer from a caller with the same address and a saved position. A copied directory has such a position.
- **Fix:** That rule was undone, which reopens [an outage](partly-proxied-node-is-refused.md).
- **Test:** `tests/bugs/fixed/unstarted_copy_commits_to_original.py`.
