# After a restore, a cache can show part of a transaction

- **Found by:** the upgrades' tester, in `ce456a9`.
- **Promise:** Readers of a `Cache` see only published LSNs, so one transaction may span many changes.
- **Symptom:** An engine's log went back from LSN 10 to 8, and it called `set_lineage` and `skip_to(8)`. Its next transfer changed one page at LSN 9 and another at 11.
  A snapshot showed the debit without the credit. A `Compute` stops instead, so only `Cache` alone is affected.
- **Cause:** `skip_to` keeps the lost history's visible LSN, which the engine has never published in the new one. Reads there wait only for the page service.
- **Open.** A fix to try: after such a skip, refuse or hold reads above its `lsn` until the next publication at or above the visible LSN.
- **Test:** `tests/bugs/open/restored_cache_shows_partial_transaction.py`.
