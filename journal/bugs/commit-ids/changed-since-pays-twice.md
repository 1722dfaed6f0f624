# A resend with a newer `SINCE` paid twice

It was a known issue: after 4 million other commits, which can be two minutes, the same id with a fresh `SINCE` ran again.

**Cause.** Only the primary's table held such an id. Once it was forgotten, `SINCE` was the only guard.

**Fix.** The log archives these ids in the same files as undated ones, and the primary searches for them. So snapshots and backups carry them
too. Each file counts its `SINCE` entries. They do not count towards a full budget, and when the files exceed it, the oldest is rewritten without
them. `Transaction::without_resend` had shared their age, and now has its own, so SQLite's commits still take no space.

**Tests.** `since_refuses_a_retry_older_than_the_remembered_ids`, `ids_with_since_use_the_free_budget_and_are_evicted_oldest_first`, and
`tests/bugs/manual/changed_since_pays_twice.py`. Tests that expected `EXPIRED` for a forgotten `SINCE` id now expect its outcome, or fill the budget first.
Two that used `SINCE` as the kind that is never archived use `without_resend`.

**Cost.** An id with `SINCE` costs what an undated one does: disk up to the budget, and a search on a busy database. UUIDv7 commits search too while the archive has any.

**What cannot be fixed.** After its eviction, a resend with a newer `SINCE` is the same request as a new id. The only alternative is to refuse commits
when the budget is full, which is what undated ids do. The default budget holds 107 million.

Releases 0.1.0 and 0.2.0 stored the hash of a UUID as it was spelled, and counted other spellings as other ids. A mixed-case one is found by the same
spelling. Finding it by another would take up to 2^32 lookups.
