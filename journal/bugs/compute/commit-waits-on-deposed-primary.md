# A commit waited its whole timeout on a deposed primary

The clients' tester found it. Commits waited 30 s through a failover of 1.2 s.

**Cause.** Only silence or a broken connection ended an attempt, and an isolated primary still answers heartbeats. Reads had the same gap.

**Fix.** A commit that is unanswered for a whole 200 ms interval starts a search, and moves once another reachable node is the primary. A waiting read
moves when its node stops being ready and another is.

**Test.** `leaves_a_deposed_primary_that_still_answers_heartbeats` and `moves_a_waiting_read_from_a_replica_that_becomes_unready`.

**Cost.** Up to five discoveries a second from a client whose commits are slow.
