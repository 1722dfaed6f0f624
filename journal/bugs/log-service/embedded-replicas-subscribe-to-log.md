# Nothing bounds the log's direct subscribers

**Open.** It was known from [a fleet's restart](../../design/restart-outage.md). Ten embedded replicas add ten subscribers to the log, whose links are sized for six.
Ten more replica nodes add none.

**Cause.** An embedded compute is in no relay tree, and the log accepts every subscriber.

**Fix.** None was tried.

**Test.** `tests/bugs/open/embedded_replicas_subscribe_to_log.py`.
Killing all three relays of 15 computes does not show it, because the others form a new tree.

The [lists of gaps and epochs](../../design/lineage-growth.md) have no script. The log keeps 1,024 unreadable epochs even without a pin, and SQLite writers
open that many too slowly for a script. Each gap takes a restore.
