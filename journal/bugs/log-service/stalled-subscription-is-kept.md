# A stalled subscription is kept for up to 34 s (open)

- **Found by:** A tester, by reading. The model of `porthold-routing` reproduces it, and no real process has shown it.
- **Symptom:** If four subscriptions in a row open and then never send, the last is kept for 32 s more, although a new one would work. Faults of 20, 40, 70 and 105 s
  delayed records by 34, 68, 102 and 136 s. One stalled node is left within 150 ms, and a stream that resumes is used at once.
- **Cause:** Each silent source doubles the grace period, since on the subscriber's own slow link every source seems silent. Trials are then rare for the same reason.
- **Tried:** One more trial after each period without a chunk. It shortens the outage, and stops a subscriber on a slow link for good, which is worse:

  | Period | Longest delay after the fault | Records of 1 MB that arrive at 10 kB/s, and at 6.7 kB/s |
  |---|---|---|
  | None | 32 s | 2 and 2 |
  | 8 s | 6 s | 0 and 0 |
  | 12 s | 10 s | 1 and 0 |
  | 16 s | 14 s | At least 1, and 0 |

- **Left to try:** Whole chunks cannot tell the two cases apart. The bytes that the connections receive could, but `Sources` does not report them.
- **Test:** `leaves_a_stalled_subscription_soon_after_new_ones_work` in `porthold-routing`, which is expected to fail.
