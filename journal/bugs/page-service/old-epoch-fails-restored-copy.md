# An old epoch fails an intact page copy after a restore

- **Found by** the tester of balances, in the review of [old-epoch-hides-other-history.md](old-epoch-hides-other-history.md).
- **Promise:** An old page copy catches up from the log. Only one that is newer than the restored log becomes `failed`.
- **Symptom:** After a crash, one log disk was copied to all three nodes and marked. A page copy stayed down for 1,100 epochs. It then became `failed` with
  "the log has another history", in 6 of 8 runs, although the log had all its records. After 10 epochs it served in 4 of 4. In the one run that read a page, the other copy served it.
- **Cause, by the code:** The copy's LSN is in `(restored_lsn, after_lsn]`: the restore kept those records, but `check_restored` refuses their LSNs.
  `verify_history` uses that test whenever the client lacks the epoch, even if the log still has it. The subscription fetches old epochs, and sometimes wins that race.
- **Fix:** `verify_history` first extends the lineage to its position, with the new `LogService::extend_lineage`. It uses the gaps only if the log has forgotten that epoch.
  Nothing then tells the two histories apart, so the copy stays `failed` and keeps its runs.
- **Cost:** None: the subscription fetches the same epochs.
- **Test:** `tests/bugs/fixed/old_epoch_fails_restored_copy.py`.
