# A replica waits for its next trial of a fast log node

- **Found by:** the tester of recent client changes, from the cost in [replica-stays-on-slow-follower.md](replica-stays-on-slow-follower.md).
- **Promise:** A subscription leaves a log node that is slow.
- **Symptom:** For 8 s, a replica's source is cut off and the two other log nodes reach it at 50 kB/s. Then only its new source stays slow.
  A `LATEST` read took 21 to 27 s in 4 of 4 runs. With c5f2325 it took 4 to 12 s in 12 rounds.
- **Cause:** In a grace period, `start_trial` gives each node one trial in eight such periods, which is at least 32 s. The other nodes had theirs while they were slow.
- **Fix:** Once a batch has arrived since a node's trial, its next may start after 4 s. That doubles with each trial, up to the eight periods, and starts again
  when the grace period reaches 0. The read then took 3.7 to 11.5 s in 54 rounds.
- **Failed attempts:**
  - With the doubling alone, trials took so much of a subscriber's own slow link that `receives_a_record_whose_chunks_outlast_the_silence_timeout` failed.
  - Without the reset at 0, one of 16 rounds took 18.7 s. The probable cause is an interval left from an earlier round. The model does not reproduce it.
- **Cost:** A subscriber whose own link is slow has about three more trials of each node. At 50 kB/s, 2.4 MB took 62.0 and 62.6 s, and 62.7 and 63.0 s before.
  A subscriber can still finish one batch on the slow node.
- **Tests:** `retries_a_node_that_was_slow_in_its_first_trial` and `tests/bugs/manual/replica_waits_for_next_trial.py`.
