# An interrupted promotion leaves no primary

- **Found by** the core's tester, from `porthold-compute/src/election.rs`.
- **How it showed.** In a cluster with no candidate, `porthold promote replica-0` fences the primary, and the replica is cut off from the log before the reply.
  The command prints `UNKNOWN`. If the link returns after 13 s, the replica becomes the primary. If it returns after 22 s, every node is ready,
  the old primary redirects to the replica, and the replica answers `READONLY primary=none`: in 10 of 10 runs, and for the whole 60 s of a longer one.
- **Promise.** `promote` makes a replica the primary, and commits need only a log majority once a fault has ended.
- **Cause.** After the claim times out, `open_writer` sets `retry_condition` to `LastWriter` and tries for 10 s to refresh the status. If that fails too,
  the retry's first `check_condition` uses `get_last_status`, which predates the claim and names the old primary. It returns `ReadOnly`, which ends the retries.
- **The same mistake,** by the code: a claim that reaches the log only after the retry has read a current status also fences the primary with no successor.
- **Fix.** After an interrupted claim, the compute watches for the log to pass the epoch that it meant to end, and then takes the role if it is the last writer.
  `resign` or a promotion ends the watch. It costs nothing.
- **Rejected.** Repeating the claim while the epoch is unchanged would fence a healthy primary long after the command.
- **Tests.** Both `promotion_finishes_*` tests of `porthold-compute` fail without the fix. `tests/bugs/manual/interrupted_promotion_leaves_no_primary.py` uses real processes.
