# A damaged copy failed a read while the intact one was reconnecting

**Cause.** With one copy disconnected, the dispatcher sent each retry to the damaged one. That emptied the retry budget, and the next reads failed with `Corrupt`.

**Fix** (c48d2623). While a copy has not answered the request, a retry after `Corrupt` needs no budget, and waits 100 ms instead.

**Review.** The rule stays inside invariant 14: a request makes at most ten more attempts a second, and each holds a slot of its window. If the other copy never returns, the caller
still gets `Corrupt`, but near its deadline instead of at once. Parking the request until that copy reconnects would save those attempts, but would never ask the first copy again, whose damage may have been in transit.
`Unavailable` needs no such rule, because a copy that stops serving says so in its progress, and its requests wait without a budget.

**Tests.** `read_of_a_damaged_copy_waits_for_the_other_to_reconnect` and `read_of_a_damaged_copy_reports_the_damage_if_the_other_stays_down`, in the routing simulation.
