# A page node held its part of a large commit whole

- **Found by** a tester, as part of [the services' memory for a large commit](../log-service/large-commit-exceeds-service-memory.md). With one shard, a transaction
  of 520 MB took a page node to 584 MiB, and the same rows in 52 transactions to 282 MiB. The rule allows 440 MiB.
- **Cause:** a `ShardBatch` has whole records, and a memtable ends at a record. A record has at most 1 GiB, and more shards divide it.
- **Fix:** The subscription writes a batch of 128 MiB or more to a file without a name while it arrives. The store indexes that file with 32 bytes for each change,
  flushes its memtables, and writes the batch as one run, which becomes visible at once. No message or format changes, and a change of the source only drops the file.
  Each read of the file is verified against a checksum that was taken in memory.
- **What remains:** The batch still goes through memory if the disk has less free space than three times its size plus the node's runs, if a write fails,
  under injected lag, and with a custom log service.
- **Test:** `tests/bugs/fixed/large_commit_exceeds_page_memory.py`, `a_spilled_batch_becomes_a_run_with_every_version` and two more in `porthold-pageserver`, and
  `a_large_batch_arrives_in_a_file_or_in_memory_if_that_fails` in `porthold-log`.
- **Cost:** A page node serves such a commit only once its run is durable. The file is written once more, though usually only to the kernel's cache.
