# A snapshot left deleted segments open

The log's tester found it: a node's disk stayed low after a snapshot, and commits were refused once another node stopped.

**Cause.** Only truncation closed segment files, and it needs new entries.

**Fix.** The writer closes the segments below a snapshot as soon as its manifest is durable, in recovery too.

**Test.** `follower_closes_the_segments_that_a_snapshot_replaces`.

**A wrong test.** It failed once under load. An append that the leader had sent before it truncated arrived after the follower resumed, so
no snapshot was needed, and the segments rightly stayed. A link of 2 MB/s repeated that. The set-up, which three tests share, now checks that a
snapshot was installed, and otherwise starts again with a new cluster. The assertions are unchanged, and run once.

**Cost.** None.
