# A cluster with one candidate failed over once

- **Found by** a review of the project's caveats.
- **Cause:** `primary` returned as a plain replica.
- **Fix:** it is a candidate whenever another node is.
- **Test:** `tests/bugs/fixed/second_failover_has_no_candidate.py`.
- **Cost:** a replaced primary keeps the commit ids in memory.
