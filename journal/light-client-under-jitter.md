# A light client was refused under jitter

[request-routing.md](request-routing.md#not-solved) and [capacity-simulation.md](capacity-simulation.md#not-solved) recorded it, while the tests ran one seed and stopped at 200 requests a second.
When both copies suddenly took up to 250 ms with spare capacity, requests failed in 3 of 24 seeds at 200 a second, and in 18 at 50.

**Cause.** A jump in the latency was given up as a step at its first unstable reply. Reordering explains such a spread, but shows only in later replies, and its mean
needs 16 of them. So the window drained to one request, and stayed there for a second.

**Fix.** A step is judged after a round trip, against its own longest reordering if it has at most 32 replies. While it looks unstable, the window holds and drains as before.

**Test.** `jitter_is_not_taken_for_a_queue_with_other_seeds`. No seed of 24 fails at 200 a second, and one does at 50. Over 96 seeds, 3 and 4 do.

**Failed attempts.** A gain that rises with the time between replies failed the heavy tail in 10 of 24 seeds. A step that survives the client's own stall failed
`stalls_of_a_client_are_not_taken_for_a_queue` in 11. Using the longest reordering for a step of any length passed the seeds that it was chosen on, but failed the
heavy tail or the throttled processor in 4 of 72 others: `reordering_of_many_replies_is_not_taken_for_a_step`.

**Still open.** Those seeds, in `jitter_never_fails_a_light_client`. And with seed 7, commits' p90 on a full link is 163 ms for a bound of 150, in
`commits_keep_their_latency_on_a_full_link_with_other_seeds`. Before the fix that test failed with seed 15 instead. Both are expected to fail.
