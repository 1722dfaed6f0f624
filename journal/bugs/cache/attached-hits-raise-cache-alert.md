# `PortholdCacheTooSmall` fired on a healthy cache with attached readers

- **Found by:** A tester.
- **Symptom:** With a miss ratio of 1%, `cache_misses_total` over `cache_reads_total` was about 1.
- **Cause:** The hits of attached readers never reached the node's counter.
- **Fix:** A reader adds its hits to a word of the shared hints, 256 at a time and when it closes. The node adds that word to `cache_reads_total`. The word was unused, so the layout's version stays. Readers of earlier releases report nothing.
- **Test:** `tests/bugs/fixed/attached_hits_raise_cache_alert.py`.
- **Cost:** An addition and a comparison for each hit, and an atomic addition for 256. Not measured.
