# A stall of 300 ms refused requests with short timeouts

- **Found by** a comparison of the documents (CON14). With the log paused for 0.3 s, 22 of 120 commits with `TIMEOUT 350` got `OVERLOADED`,
  4 with `TIMEOUT 500`, and none with `TIMEOUT 1000`.
- **Cause:** the time for which admission tolerates a silent log was 3/8 of the timeout.
- **Fix:** it is at least 375 ms, or the whole timeout if that is shorter. The recent mean wait is still subtracted, so a standing queue stays near half of the timeout.
- **The same in a worker:** a stall inside a round counted as a delay of 49 ms, which refused reads with a timeout under 490 ms. While one stall can explain
  the standing wait, the delay is now at most 30 ms. Only the unit test showed this.
- **Tests:** `a_stall_of_300_ms_refuses_no_commit_with_a_longer_timeout`, `a_stall_of_300_ms_inside_a_round_refuses_no_longer_timeout`.
- **Cost:** when an overload begins, more commits with a timeout under 1 s are admitted and end late. The overload matrix was not run again.
