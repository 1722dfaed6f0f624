# A cluster with one candidate failed over once

- **Found by** a review of the project's caveats.
- **Cause:** `primary` returned as a plain replica.
- **Fix:** it is a candidate whenever another node is.
- **Test:** `tests/bugs/fixed/second_failover_has_no_candidate.py`.
- **Changed test:** `promotes_a_replica_and_lets_a_candidate_take_over` expected `replica-0` to win, and failed once when `primary` did. It
  now pauses `primary` for that election.
- **Cost:** a replaced primary keeps the commit ids in memory.
