# HTTP/2 closes the connection of an unread subscription

- **Found by:** [a flaky test](../tests/test-delays-first-heartbeat.md) with a raw gRPC client.
- **Symptom:** The `h2` crate closes a connection with too many unread small frames.
- **Cause:** Its budget is half of the connection's window: about 150 frames for a follower's forwarded call, and over 130,000 for a program's client.
- **Fix:** None is needed. Each call of the log has a connection of its own, so no other call fails, and a subscription resumes at its position when it is next read.
  A follower forwards only status calls for the read-only token, with at most four replies outstanding.
- **Test:** Rust `unread_subscription_resumes_without_a_gap_and_fails_no_other_call`, with the smallest window, and `keeps_the_unread_frames_of_a_stalled_reader`.
- **Cost:** None.
