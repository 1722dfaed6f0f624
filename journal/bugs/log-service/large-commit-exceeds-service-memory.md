# A large commit exceeds the services' documented memory (open)

**Found by** a tester. One SQLite transaction of 480 MB took page nodes to 1.1 GB, and a log node to 1.0 GB.

**Cause.** A record is received and applied whole. A page node holds the batch and a memtable of the same size. By reading, each subscriber of a log node has its own copy.

**Fix, in part.** A page node's memtable keeps the buffer of a batch of 48 MiB or more instead of a copy, and the node receives no batch while its memtables
exceed 192 MiB. In one run each, page nodes peaked at 551 and 566 MiB instead of 1,058 and 1,084. `a_large_record_stays_in_its_batch_until_it_is_flushed`
covers the buffer. A larger batch [goes through a file](../page-service/large-commit-exceeds-page-memory.md).

A log node held the record and its split by shard, and kept both until later commits replaced them. It now encodes a shard's part of an entry of 8 MiB or more
while it sends it, and frees an entry above 32 MiB once nothing uses it. In one run, log nodes peaked at 549, 604 and 637 MiB. Each still holds the whole record, which is
one Raft entry with one checksum.

Two fixes for the log were designed, and neither was built:

- A mapped temporary file in place of the buffer makes the memory reclaimable. But validation, the frame's checksum, replication, the index and the id recorder
  each touch all of it, so the resident size stays. A disk error would become `SIGBUS`, and the threads that send heartbeats could wait for page faults.
- Several Raft entries for one record bound the memory. A new leader would then have to void a committed part of a record, whose LSNs are byte offsets.
  That changes the stored format, every reader of the log, and the cluster version.

**Cost.** A log node parses such an entry twice for each page node. After a commit of over 192 MiB in one shard, ingest waits for its flush.

**Tests.** `large_entry_reaches_each_shard_without_a_copy_in_the_cache`, `evicts_a_large_last_payload_only_if_it_is_committed_durable_and_unused` and
`tests/bugs/manual/large_commit_exceeds_service_memory.py`. `tests/bugs/open/services_hold_whole_commit.py` shows what remains.
