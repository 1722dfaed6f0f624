# A changed cluster file split a session

- **Found by:** A tester of the operator's procedures.
- **Symptom:** After `add-replica`, 144 of 500 reads on a replica missed a commit of their own process.
- **Cause:** Each attachment had its own session.
- **Fix:** [The process's token](process-misses-own-commit.md) covers all attachments. Only read transactions were checked against it. Now every snapshot passes through `check_snapshot`, including those of opens, waits, exports and lock grants.
- **Cost:** None beyond that fix.
- **Test:** `tests/bugs/fixed/changed_cluster_file_splits_session.py`.
