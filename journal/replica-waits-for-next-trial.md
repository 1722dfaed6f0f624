# A replica waits for its next trial of a fast log node

- **Found by:** the tester of recent client changes, from the cost in [replica-stays-on-slow-follower.md](replica-stays-on-slow-follower.md).
- **Promise:** A subscription leaves a log node that is slow.
- **Symptom:** For 8 s, a replica's source is cut off and the two other log nodes reach it at 50 kB/s. Then only its new source stays slow.
  A `LATEST` read took 21 to 27 s in 4 of 4 runs. With c5f2325 it took 4 to 12 s in 12 rounds.
- **Cause:** In a grace period, `start_trial` gives each node one trial in eight such periods, which is at least 32 s. The other nodes had theirs while they were slow.
- **Open.**
- **Test:** `tests/bugs/manual/replica_waits_for_next_trial.py`. It depends on the order of the trials.
