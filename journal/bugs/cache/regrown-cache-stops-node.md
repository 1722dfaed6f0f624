# Growing a cache back after a shrink stopped the node

- **Found by:** A tester, and a review of the other holds of the lock.
- **Symptom:** `CACHE.RESIZE` from 24 GB back to 48 GB stopped commits, reads and `PING` for 28 s.
- **Cause:** The resize allocated every regained frame under the cache's lock. The same hold rebuilt the hash table, filtered the free list and copied the eviction policy's counts. A miss during a shrink could evict millions of frames before it found one below the new limit.
- **Fix:** A resize is a sequence of bounded steps, and regained frames are allocated like new ones. See [the design](../../design/bounded-cache-operations.md).
- **Test:** `pool/resize_tests.rs` and `eviction_drops_a_bounded_number_of_obsolete_entries` in `porthold-cache`. On real processes, `tests/bugs/manual/regrown_cache_stops_node.py` and `large_cache_operations.py`.
- **Cost:** A shrink, a clear and a growth of the hash table sleep for half of their time. At 48 GB, `CACHE.CLEAR` replies after about 5 s.
