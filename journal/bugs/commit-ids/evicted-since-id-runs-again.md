# An evicted id runs again with a newer `SINCE`

It was left by [the archive of these ids](changed-since-pays-twice.md). With `commit_id_budget` at 1 MiB, a payment that is resent with a current
`SINCE` after 4 million other commits pays twice.

**Cause.** Neither the primary nor the log has the id, so the resend is the same request as a new id.

**Why no fix seemed possible.** Such an id says nothing of its age, so only a record of it tells it from a new one, and no bounded record holds any number of ids.
A resend with its first `SINCE` does not run again.

| Option | Result at 30,000 commits a second, which is 2.6 billion ids a day |
|---|---|
| Refuse commits once the budget is full | The default 4 GiB lasts an hour, and commits then stop for 23 |
| Keep a filter of the evicted ids | The whole budget is 13 bits an id, so at best 1 new id in 10,000 gets `EXPIRED`: 3 a second. With the script's budget it is 1 in 5 |

**Fix.** That reasoning took it for given that such ids must run at any rate. They need not, once there is another kind without a clock.
The first option is now built, and [an id with the LSN inside it](../../design/dated-ids.md) takes the high rates.

**Test.** `archive_that_exceeds_its_budget_evicts_no_id`, and `tests/bugs/fixed/evicted_since_id_runs_again.py`.
