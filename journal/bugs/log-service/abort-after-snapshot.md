# A follower aborted in an election just after a snapshot

The log's tester found it: a follower that had just installed a snapshot died with `Store(Compacted)` when the leader was killed.

**Cause.** Only committed entries advanced the Raft library's applied index, so it stayed below the snapshot. A campaign reads the entries above that index.

**Fix.** A snapshot counts as applied once it is durable. Until then the node votes but does not campaign.

**Tests.** `follower_campaigns_directly_after_a_snapshot` and `follower_survives_an_election_timeout_before_its_snapshot_is_durable`. Both panic without the fix.

**Cost.** None.
