# A standing overload refuses reads that have time to wait

- **Found by:** a review of the documents ([contradictions.md](../../design/contradictions.md), CON13).
- **Promise:** A read is refused for a queue of fetches only if it would wait for over half of its remaining time.
- **Symptom:** Once refusals have recurred for 2 s, a new query with a timeout of 1 s is refused for a wait of 250 ms.
- **Cause:** `NEW_WORK_WAIT_DIVISOR` lowers the limit to an eighth, so that started queries finish first ([admission.md](../../design/admission.md)).
- **Failed attempts:** In `page_link_carries_no_first_miss_of_a_query_whose_second_is_refused`, a link for 20% of the queries completes 17.0%, for a bound of 16%.
  With half of the remaining time for every read it completed 1.0%. With half for a new query and all for a started one, 11.8%.
- **Open.** In a queue in order of arrival, two waits of half of the timeout leave no time, so started queries would have to overtake.
  The cache knows them only by their LSN, which most queries share while commits are rare, so they could starve the reads that were admitted as new. That was not built.
- **Test:** `standing_overload_admits_a_read_that_would_queue_for_under_half_its_timeout` is expected to fail.
- **On real processes,** at an eighth of the `overload` scenario, half of the remaining time for every read failed 2,099 queries that only hit, against about 1,400, and answered a tenth fewer of the others.
  On an untagged connection each step waits for the longest miss before it, so no order of the queue helps them. [A later fix](overload-fails-hot-queries.md) therefore shortened the queue further.
  The manual gives the bounds that apply.
