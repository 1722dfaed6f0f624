# A standing overload refuses reads that have time to wait

- **Found by:** a review of the documents ([contradictions.md](contradictions.md), CON13).
- **Promise:** A read is refused for a queue of fetches only if it would wait for over half of its remaining time.
- **Symptom:** Once refusals have recurred for 2 s, a new query with a timeout of 1 s is refused for a wait of 250 ms.
- **Cause:** `NEW_WORK_WAIT_DIVISOR` lowers the limit to an eighth, so that started queries finish first ([admission.md](admission.md)).
- **Open,** with no attempt. With one limit, a standing queue serves first reads and refuses the later ones. Started queries would need a priority of their own instead.
- **Test:** `standing_overload_admits_a_read_that_would_queue_for_under_half_its_timeout` is expected to fail.
