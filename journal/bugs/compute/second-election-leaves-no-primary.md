# A second log election leaves no primary

- **Found by:** the tester of elections, in a check of [the fix for a stopped writer](stopped-writer-leaves-no-primary.md). That fix is incomplete, but not the cause.
- **Promise:** A `primary` node that starts together with the log takes the role, even if a node that stays down wrote last.
- **Symptom:** If the log's leader dies or pauses in its first second, `primary` stays a replica, and answers commits with `READONLY` and the stopped node's address. That happened in 20 of 20 runs, and in 0 of 5 with a later kill.
- **Cause:** `wait_for_promotion` counts `WRITER_EXPIRY` from the first refusal, also while no status arrives. The next leader reports the writer as active for another second, so the node gives up.
- **Fix:** The status tells an assumed writer from one with a stream. The node repeats its check while the writer is assumed, or the log does not answer.
- **Cost:** A field in protocol 6 and in `LogStatus`. If the log fails during that check, the node is not ready until it returns.
- **Tests:** `starting_primary_waits_for_as_long_as_the_log_only_assumes_a_writer` and `tests/bugs/manual/second_election_leaves_no_primary.py`.
