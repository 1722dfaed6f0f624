# A cache kept the pages of a lost history

- **Found by:** the computes' tester, from a lead of the cache's tester.
- **Promise:** After a lineage that lacks the visible position, `CacheWriter::skip_to` keeps no page.
- **Symptom:** An engine's log went back from LSN 10 to 8. After `set_lineage`, `skip_to(8)` and `publish(20)`, a read returned the lost page. A `Compute` stops instead, so only `Cache` alone is affected.
- **Cause:** `skip_to` returns for an LSN at or below the visible one before it checks `has_diverged`, which `apply` and `publish` ignore.
- **Fix:** After such a lineage, `skip_to` drops every page at any LSN, and stays at the visible one if that is higher. The same mistake kept the reply of a fetch that was in flight, so it also ends every load.
- **Tests:** `skip_below_the_visible_lsn_keeps_no_page_of_a_lost_history`, `fetch_that_began_in_a_lost_history_is_not_cached` and `tests/bugs/manual/cache_keeps_lost_history.py`.
- **Cost:** Reads that wait for a page at that moment get `Unavailable`.
