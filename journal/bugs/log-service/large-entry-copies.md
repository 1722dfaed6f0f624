# Each reader of a large entry held its own copy

The SQLite tester found it: with a commit of 940 MB and a restart of the leader, log nodes reached 4.8 and 6.9 GB.

**Cause.** Every subscriber, peer and scan read the whole entry from its segment into a buffer of its own.

**Fix, in part.** Concurrent reads of 8 MiB or more share one buffer. A node still holds a record whole, and again split by shard, so the sizing rule does not cover a large commit.

**Test.** `readers_of_one_large_range_share_a_buffer`.

**Cost.** A process makes one such read at a time.
