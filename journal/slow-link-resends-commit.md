# A large commit does not cross a link of 75 kB/s

- **Found by** the tester of leases, on TLS links with `tc tbf` and a queue of 200 ms. It predates the fix of [slow-link-repeats-entries.md](slow-link-repeats-entries.md), which expects 67 kB/s to work.
- **Symptom:** A commit of 1.08 MB got `UNKNOWN` after 60 s, in which the primary sent 4.5 MB. A follower behind such a link received 4.7 MB and still lacked the commit.
  The primary succeeded at 100 kB/s, and the follower at 150 kB/s.
- **Cause,** in part: the writer reconnects about every 2 s with `the log leader is silent`, and starts the batch again. Why it hears nothing is not known, and neither is the follower's cause.
- **Open. Test:** `tests/bugs/open/slow_link_resends_commit.py`, at 50 kB/s, so that its result does not depend on chance.
