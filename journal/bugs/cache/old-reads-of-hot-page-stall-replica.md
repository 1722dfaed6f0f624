# Old reads of a hot page stalled a worker for seconds

**Found by** a tester. Under page service lag, 500 reads at retained LSNs of a page that was rewritten 4,000 times stalled every connection of their worker.

**Cause.** A lookup in the log tail was limited to 4,096 records, whatever their size. So each miss copied up to 32 MB under the cache's lock, and applied it on the worker.

**Fix.** A lookup also stops after 1 MiB of records. It then keeps only the newest four, and the log's fold covers the rest. Keeping the whole mebibyte ended the stall, but 369 of the 500 reads still failed. Skipping to the last record that overwrites the page would have helped only whole-page writes.

**Test.** `a_miss_with_over_a_mebibyte_of_records_in_the_tail_reads_the_log`, and `tests/bugs/fixed/old_reads_of_hot_page_stall_replica.py`.

**Cost.** Such a miss reads the log. Where the log has no per-page reads, it waits for the page service, as it did beyond 4,096 records.
