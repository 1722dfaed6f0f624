# A light client was refused under jitter

[request-routing.md](../../design/request-routing.md#not-solved) and [capacity-simulation.md](../../design/capacity-simulation.md#not-solved) recorded it, while the tests ran one seed and stopped at 200 requests a second.
When both copies suddenly took up to 250 ms with spare capacity, requests failed in 3 of 24 seeds at 200 a second, and in 18 at 50.

**Cause.** A jump in the latency was given up as a step at its first unstable reply. Reordering explains such a spread, but shows only in later replies, and its mean
needs 16 of them. So the window drained to one request, and stayed there for a second.

**Fix.** A step is judged after a round trip, against its own longest reordering if it has at most 32 replies. While it looks unstable, the window holds and drains as before.

**Test.** `jitter_is_not_taken_for_a_queue_with_other_seeds`. No seed of 24 fails at 200 a second, and one does at 50. Over 96 seeds, 3 and 4 do.

**Failed attempts.** A gain that rises with the time between replies failed the heavy tail in 10 of 24 seeds. A step that survives the client's own stall failed
`stalls_of_a_client_are_not_taken_for_a_queue` in 11. Using the longest reordering for a step of any length passed the seeds that it was chosen on, but failed the
heavy tail or the throttled processor in 4 of 72 others: `reordering_of_many_replies_is_not_taken_for_a_step`.

**Second cause.** At 50 requests a second a step has about five replies, sent too far apart to overtake each other, so no reordering explained their spread.

**Second fix.** During a run of late replies, a step counts a decrease in the latency like reordering, since a growing queue has none. Of 3,000 runs with 1,000 seeds, 67 had
failures before, and 2 do now. `jitter_never_fails_a_light_client` fails without it. Commits' p90 has the same median and maximum as before over 60 seeds of a link's cut and 100 of the heavy tail.

| Also tried | Runs with failures | Why it was dropped |
|---|---|---|
| Decreases count between timely replies too | 2 of 3,000 | The heavy tail's p90 went from 149 to 153 ms in seed 34 |
| That, an unstable step stays open for 32 replies, and decreases enter the mean spread | 0 of 3,000 | Commits kept 52 to 83% of their ideal in three tests |
| The fix, and a step's longest reordering becomes the mean | 1 of 6,000, against 3 | The suite had 2 failures in 12 seeds, against 1 in 24 before |

**Still open.** Three seeds of 2,000 failed after that, and a few still do. And with seed 7, commits' p90 on a full link is 163 ms for a bound
of 150, in `commits_keep_their_latency_on_a_full_link_with_other_seeds`. Both are expected to fail.

In seed 7, a window's first late reply looks like a step, so it does not hold, and reaches 278 requests while the other seven hold at 120 to 153. Holding at every first late reply, and growing while the
step is stable, lowered the worst p90 of 60 seeds to 67 ms. But it failed `fleet_that_starts_into_overload_leaves_the_link_to_commits`, and the suite in more of the other seeds, so it was dropped.

**Third fix.** In seed 926 the step was given up as unstable at its seventh reply, and the reordering that explained it came with the ninth. An unstable step now stays open for 10 replies.
One seed of 6,000 fails, against 3 of 2,000, and `jitter_never_fails_a_light_client_with_other_seeds` has that one. With 16 replies, `fleet_of_light_clients_yields_a_link_to_commits` failed.

Holding the limit at the third late reply of an unstable step passed seed 7, but failed seed 43 instead, so it was dropped. Seed 48 fails either way, with 96.6% of the commits for a bound of 97%.
