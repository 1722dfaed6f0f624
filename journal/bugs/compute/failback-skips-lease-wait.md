# A replaced SQLite primary read old balances after a failback

- **Found by** the SQLite tester: the replaced process read 1 after 21 was acknowledged, in 30 of 30 rounds.
- **Cause.** Only the thread that opened with `takeover=1` slept through the old primary's lease. Other connections of its process, `Compute::promote`, `porthold promote` and candidates committed at once.
- **Fix.** Both halves of the lease are in `porthold-compute/src/lease.rs`. Every promotion waits 0.8 s between opening its epoch and accepting commits, if the replaced writer has not closed and has no client port. A compute with a client port takes no lease, so failover between nodes is no slower.
- **The same mistake.** A second successor could replace the first during its wait, so it inherits the wait unless the first has appended. A successor that stops keeps its writer open until the wait ends. A lease outlived `Compute::resign`, and was renewed while the log showed the writer as silent or closed.
- **A failed attempt.** The first version missed a promotion whose reply was lost: its retry found its own writer closed, and waited 0.2 s.
- **Tests.** The `lease` module of `porthold-compute`, and `tests/bugs/fixed/failback_skips_lease_wait.py`.
- **Cost.** Replacing a live or silent embedded primary stops commits for 0.8 s longer, whoever replaces it.
