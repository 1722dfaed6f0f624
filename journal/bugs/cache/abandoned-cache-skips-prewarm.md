# A replica whose saved cache was too old never prewarmed

**Found by** the cache's tester. After an outage longer than `log_retention`, 7,000 of 7,000 hot pages missed.

**Cause.** The unusable frames stayed linked, so the cache counted as full. The prewarm also read `is_restored` before the revalidation had ended.

**Fix.** The frames are freed, and the prewarm waits for the end of the revalidation.

**Test.** `pages_that_cannot_be_revalidated_free_their_frames`, and `tests/bugs/manual/abandoned_cache_skips_prewarm.py`.

**Cost.** One pass over the frames.
