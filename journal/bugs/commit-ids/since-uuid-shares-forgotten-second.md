# A new UUIDv7 in a forgotten second gets `EXPIRED`

It was left by [the ranges of forgotten seconds](shared-wrong-clock-expires-ids.md). The first attempt of a UUIDv7 gets `EXPIRED` despite a current
`SINCE`, if the primary has forgotten another id of its second. Nothing runs, and a new id succeeds.

**Cause.** It is the same request as a resend of the forgotten id whose client has added or changed `SINCE`.

**Why no fix was kept at first.** These were judged by reasoning, and not built.

| Option | Result |
|---|---|
| Trust `SINCE` | That resend pays twice, which is worse than a refusal |
| Keep milliseconds | At 30,000 commits a second each has forgotten ids. The script's two ids share theirs |
| Archive every UUIDv7 | Six times the id writes for every commit. The default budget holds an hour at that rate, and the refusal then returns |

**Fix.** The third option, without its merges: [the log's dated ids](../../design/dated-ids.md) cost 40 bytes of writes each, and a search that finds
none proves that the id is new. The refusal returns once the log has dropped an id of that second, after 30 million dated commits. No bounded record avoids that.

**Test.** `new_uuid_of_a_forgotten_second_runs_unless_the_log_has_forgotten_that_second_too`, and `tests/bugs/fixed/since_uuid_shares_forgotten_second.py`.
