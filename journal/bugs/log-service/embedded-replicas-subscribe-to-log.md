# Nothing bounds the log's direct subscribers

**Open.** It was known from [a fleet's restart](../../design/restart-outage.md). Ten embedded replicas add ten subscribers to the log, whose links are sized for six.
Ten more replica nodes add none.

**Cause.** An embedded compute is in no relay tree, and the log accepts every subscriber.

**Fix.** None was built. Making each embedded replica a leaf of the relay tree was judged by reading:

- Relays take only the read-write token, so replicas with the read-only token would still subscribe to the log.
- A relay has 12 slots, of which 8 serve the children of lost relays. Leaves would use those up, and a lost relay's children would then fall back to the log.
- The leaves cannot relay, since they have no port. So the fleet's slots bound them, and the rest still subscribe to the log.

**Test.** `tests/bugs/open/embedded_replicas_subscribe_to_log.py`.
Killing all three relays of 15 computes does not show it, because the others form a new tree.

The [lists of gaps and epochs](../../design/lineage-growth.md) have no script. The log keeps 1,024 unreadable epochs even without a pin, and SQLite writers
open that many too slowly for a script. Each gap takes a restore.
