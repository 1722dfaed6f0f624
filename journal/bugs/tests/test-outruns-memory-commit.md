# A test in virtual time outran the threads that commit memory

- **Found by** a developer: `dense_extents_are_loaded_and_reloaded_after_eviction` once had 163 misses on a busy machine, with a limit of 100.
- **Cause:** its cache is above 32 MiB, so threads commit the memory, and until then the cache counts as full. They run in real time, and the test's clock is paused.
- **Fix:** the test first waits until `cache_uncommitted_bytes` is 0. Its workload, seed and limits are unchanged.
- **Test:** with each `madvise` delayed by 500 ms, the old form failed 3 of 3 runs, and the new one passed 3 of 3.
- **Review,** by a tester who did not write it: the test was wrong to race virtual time against real threads. It is as strict, and still requires the evictions.
