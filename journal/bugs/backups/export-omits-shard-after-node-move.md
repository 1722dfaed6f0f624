# An export omitted a shard

**Found by** the operator tools' tester. After a page node took another shard's address, `export` succeeded and half of the balances were zero.

**Cause.** A listing named neither database nor shard, and a node listed its own.

**Fix.** Listings and rebuilds name the database, shard and shard count. A mismatch gives `Unavailable`, so the caller tries another copy.

**Test.** `refuses_to_list_another_database_or_shard`.

**Cost.** A change of the node protocol.
