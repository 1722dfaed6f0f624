# A cache kept the pages of a lost history

- **Found by:** the computes' tester, from a lead of the cache's tester.
- **Promise:** After a lineage that lacks the visible position, `CacheWriter::skip_to` keeps no page.
- **Symptom:** An engine's log went back from LSN 10 to 8. After `set_lineage`, `skip_to(8)` and `publish(20)`, a read returned the lost page. A `Compute` stops instead, so only `Cache` alone is affected.
- **Cause:** `skip_to` returns for an LSN at or below the visible one before it checks `has_diverged`, which `apply` and `publish` ignore.
- **Test:** `tests/bugs/open/cache_keeps_lost_history.py`.
