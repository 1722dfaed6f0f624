# The last round of a prewarm evicted pages

**Found by** the cache's tester: up to 157 evictions in a cache of 1,920 pages.

**Cause.** A load checked for a free frame when it started, and took one when its reply arrived.

**Fix.** A prewarmed page is cached only in a frame that is free then.

**Test.** `concurrent_loads_of_a_prewarm_evict_nothing`.

**Cost.** The excess of the last round is fetched and dropped.
