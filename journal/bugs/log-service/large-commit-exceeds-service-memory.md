# A large commit exceeds the services' documented memory (open)

**Found by** a tester. One SQLite transaction of 480 MB took page nodes to 1.1 GB, and a log node to 1.0 GB.

**Cause.** A record is received and applied whole. A page node holds the batch and a memtable of the same size. By reading, each subscriber of a log node has its own copy.

**Fix, in part.** A page node's memtable keeps the buffer of a batch of 48 MiB or more instead of a copy, and the node receives no batch while its memtables
exceed 192 MiB. In one run each, page nodes peaked at 551 and 566 MiB instead of 1,058 and 1,084. `a_large_record_stays_in_its_batch_until_it_is_flushed`
covers the buffer. A page node still holds its part of one record whole, which can exceed the documented 400 MB. For that, the stream, the memtables and
the runs would all need to hold a part of a record, which was not tried.

A log node held the record and its split by shard, and kept both until later commits replaced them. It now encodes a shard's part of an entry of 8 MiB or more
while it sends it, and frees an entry above 32 MiB once nothing uses it. In one run, log nodes peaked at 549, 604 and 637 MiB. Each still holds the whole record, which is
one Raft entry with one checksum.

**Cost.** A log node parses such an entry twice for each page node. After a commit of over 192 MiB in one shard, ingest waits for its flush.

**Tests.** `large_entry_reaches_each_shard_without_a_copy_in_the_cache`, `evicts_a_large_last_payload_only_if_it_is_committed_durable_and_unused` and
`tests/bugs/manual/large_commit_exceeds_service_memory.py`. `tests/bugs/open/services_hold_whole_commit.py` shows what remains.
