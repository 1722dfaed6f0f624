# A new UUIDv7 in a forgotten second gets `EXPIRED`

**Open.** It was left by [the ranges of forgotten seconds](shared-wrong-clock-expires-ids.md). The first attempt of a UUIDv7 gets `EXPIRED` despite a current
`SINCE`, if the primary has forgotten another id of its second. Nothing runs, and a new id succeeds.

**Cause.** It is the same request as a resend of the forgotten id whose client has added or changed `SINCE`.

**Why no fix was kept.** These were judged by reasoning, and not built.

| Option | Result |
|---|---|
| Trust `SINCE` | That resend pays twice, which is worse than a refusal |
| Keep milliseconds | At 30,000 commits a second each has forgotten ids. The script's two ids share theirs |
| Archive every UUIDv7 | Six times the id writes for every commit. The default budget holds an hour at that rate, and the refusal then returns |

**Test.** `tests/bugs/open/since_uuid_shares_forgotten_second.py`.
