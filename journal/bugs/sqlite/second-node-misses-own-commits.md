# A process missed its commits through another node

- **Found by:** A tester of the operator's procedures.
- **Symptom:** A process wrote through the primary, and 263 of its 500 reads on a replica were stale.
- **Cause:** Each attachment had its own session.
- **Fix:** [The process's token](process-misses-own-commit.md) covers all attachments. Only read transactions were checked against it. Now every snapshot passes through `check_snapshot`, including those of opens, waits, exports and lock grants.
- **Cost:** None beyond that fix.
- **Test:** `tests/bugs/fixed/second_node_misses_own_commits.py`.
