# A primary that reached no page node kept its role

A tester found it: with the primary's links to both page copies cut, every commit that missed the cache timed out, beside two healthy candidates.

**Cause.** A candidate replaces only a writer that is silent, and this one still reached the log.

**Fix.** A primary that is isolated from a shard asks the candidates' admin ports for their status, and resigns if one reaches every shard. Without
one it stays, since it can still commit on cached pages. A candidate that is isolated from a shard waits ten times as long before it takes over.

**Tests.** `candidate_whose_takeover_is_deferred_goes_last`, and `tests/bugs/fixed/isolated_primary_keeps_role.py`.

**Cost.** The failover follows the 5 s after which a node is isolated. A primary that reaches no candidate's admin port keeps its role.
