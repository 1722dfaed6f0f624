# Waiting prefetches unbalanced queries

The reviewer of the tests ran the routing simulation with seeds 1 to 24. `prefetches_that_wait_for_spare_capacity_do_not_unbalance_queries` passed with seed 1,
and failed with 15 others: beside prefetches, the queries' median was up to 2.3 times as long, for a bound of 1.4.

**Cause.** A query went to the copy with the fewest unanswered attempts. Those included prefetches, which the query overtakes there.

**Fix.** Prefetches count only for a prefetch.

**Test.** `prefetches_do_not_unbalance_queries_with_other_seeds`.

**Cost.** None.
