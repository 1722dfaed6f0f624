# A test's hit was shed behind its own tagged misses

- **Found by** a developer: `refuses_misses_past_the_memory_budget_and_still_answers_hits` failed 6 of 14 runs on two busy cores.
- **Cause:** the hit follows 4,000 tagged misses and had the default timeout of 1 s, so a backlog of 100 ms rightly shed it. That refusal (`retry_after_ms=20`) is not the memory budget's, which is the test's subject.
- **Fix:** the hit has the timeout of the misses. The page service is still held, so only a hit can answer, and the budget's refusal does not depend on the timeout.
- **Review,** by a tester who did not write it: the test was wrong, since `docs/reference/protocol.md` allows that refusal in a tagged pipeline.
  It is as strict about the budget: a hit that is refused, or that waits behind the held misses, still fails it. It no longer bounds the hit's delay.
