# A stalled replica stayed ready

The cache's tester found it, with `max_staleness` at 300 ms: `/ready` gave 200 while every `MIN` read failed.

**Cause.** An unreached end of the log was forgotten after `max_staleness`, before it reached the 0.5 s that makes a replica unready.

**Fix.** It is kept for at least 2 s.

**Test.** `tests/bugs/fixed/stalled_replica_stays_ready.py`.

**Cost.** None.
