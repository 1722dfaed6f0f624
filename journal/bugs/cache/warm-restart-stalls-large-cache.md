# A warm restart of a large cache failed queries

- **Found by:** A tester.
- **Symptom:** After the restart of a full 48 GB replica, 38,000 to 61,000 queries failed in 3 s. A cold restart failed none.
- **Cause:** Catch-up linked 8,192 frames for each hold of the cache's lock, with a CPU cache miss for each, and took the lock again at once. Every read needs that lock until the frames are revalidated.
- **Fix:** It links 512 frames for each hold, prefetches their buckets, and unlocks fairly. A first version yielded after each hold, and on a saturated primary had linked 44% of the frames after 13 s. A pass now runs for half as long as its last yield took, up to 1 ms. A replica's restart then failed no query, but a primary's is not shown to be fixed. See [the design](../../design/bounded-cache-operations.md), which has the runs at full size.
- **Test:** `restart_links_a_bounded_number_of_frames_between_two_yields` in `porthold-cache`. At full size, `tests/bugs/manual/large_cache_operations.py` and `warm_restart_stalls_large_cache.toml`.
- **Cost:** None measured.
