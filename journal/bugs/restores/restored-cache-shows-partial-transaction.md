# After a restore, a cache can show part of a transaction

- **Found by:** the upgrades' tester, in `ce456a9`.
- **Promise:** Readers of a `Cache` see only published LSNs, so one transaction may span many changes.
- **Symptom:** An engine's log went back from LSN 10 to 8, and it called `set_lineage` and `skip_to(8)`. Its next transfer changed one page at LSN 9 and another at 11.
  A snapshot showed the debit without the credit. A `Compute` stops instead, so only `Cache` alone is affected.
- **Cause:** `skip_to` keeps the lost history's visible LSN, which the engine has never published in the new one. Reads there wait only for the page service.
- **Fix:** Such a skip raises the horizon above the visible LSN, so reads fail with `TooOld` until a higher LSN is published.
- **Rejected:** Holding reads until the next publication. A snapshot that was taken meanwhile would still be inside the transaction.
- **Cost:** That cache no longer reads the LSNs before the restore.
- **Tests:** `skip_below_the_visible_lsn_keeps_no_page_of_a_lost_history` fails without the fix. `tests/bugs/manual/restored_cache_shows_partial_transaction.py` runs the transfer.
- **Review,** by a tester who did not write it: the old test was wrong to require a read at an LSN that the new history never published.
  The new one is as strict: it requires `TooOld` there, and still counts a fetch of every page.
