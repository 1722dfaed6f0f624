# A test delays a follower's first heartbeat

- **Found by:** CI, in `only_subscribers_with_the_read_write_token_start_flow_control`. It then failed 12 of 242 runs, 40 at a time.
- **Symptom:** two subscriptions ended with `SendError`, and the test timed out waiting for flow control.
- **Cause:** the test adds 100 ms to the links between log nodes, which the leader should take for a queue. The leader compares round trips with the shortest so far.
  The test's set-up needs only one follower, so the other sometimes answered its first heartbeat after the delay began. Its shortest round trip was then 202 ms
  in each of the four failures that were traced, and its link never seemed to have a queue.

  The subscriptions ended 15 s later, as a consequence. The test never read their heartbeats, and h2 closes a connection with many unread small frames (`too_many_data_frames`).
- **Fix:** the test first waits for a short round trip to each follower. Its subscribers read their replies. They also subscribe again if the leader sends them away,
  which it does after 300 ms without a follower's message: the delay's start takes up to 240 ms of that. The assertions and their times are unchanged.
- **Test:** it passed 618 of 618 runs, 90 at a time, 198 of them with pauses of 50 to 500 ms about once a second.
- **Cost:** none. The product is unchanged.
