# A page node holds its part of a large commit whole (open)

- **Found by** a tester, as part of [the services' memory for a large commit](../log-service/large-commit-exceeds-service-memory.md). With one shard, a transaction
  of 520 MB took a page node to 584 MiB, and the same rows in 52 transactions to 282 MiB. The rule allows 440 MiB.
- **Cause:** a `ShardBatch` has whole records, and a memtable ends at a record. A record has at most 1 GiB, and more shards divide it.
- **Not attempted:** the shard stream would need parts of a record, which a subscriber must discard when it changes its source. The store would need
  to write them to files that no read sees until the last has arrived, and then to merge those. `ShardBatch` is also the interface of custom log services.
- **Test:** `tests/bugs/open/large_commit_exceeds_page_memory.py`.
