# A snapshot of a cache reads two histories

- **Found by** the tester of leases, by reading the fix of [restored-cache-shows-partial-transaction.md](restored-cache-shows-partial-transaction.md).
- **Symptom:** A snapshot at LSN 12 read one balance. The engine's log was then restored, and it called `set_lineage` and `skip_to(13)`.
  The same snapshot read the other balance from the new history, so their sum was 110 instead of 100. A `Compute` stops instead, so only `Cache` alone is affected.
- **Cause:** After a divergence, `skip_to` raises the horizon only if its `lsn` is below the visible LSN. Otherwise it fails only the loads in progress.
- **Fix:** Every such skip raises the horizon above the lost visible LSN. That cache no longer reads the LSNs before it.
- **Tests:** `running_cache_keeps_no_page_once_the_lineage_omits_its_position` fails without the fix. `tests/bugs/manual/cache_snapshot_mixes_histories.py` runs the transfer.
