# A slow log clock kept an expired pin

- **Found by** the tester who checked client histories: with the log leader's clock an hour behind, a pin of 1 s was still listed after 20 s.
- **Cause.** Every pin waited for the log's clock, which only those without running time need.
- **Fix.** Only a pin that the primary inherited with no running time waits for it.
- **Test.** `slow_log_clock_does_not_keep_a_pin_that_has_running_time` in `porthold-compute`.
- **Cost.** None.
