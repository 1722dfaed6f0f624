# A snapshot left deleted segments open

The log's tester found it: a node's disk stayed low after a snapshot, and commits were refused once another node stopped.

**Cause.** Only truncation closed segment files, and it needs new entries.

**Fix.** The writer closes the segments below a snapshot as soon as its manifest is durable, in recovery too.

**Test.** `follower_closes_the_segments_that_a_snapshot_replaces`.

**Cost.** None.
