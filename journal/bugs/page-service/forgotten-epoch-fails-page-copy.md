# A forgotten epoch failed an intact page copy after a restore

- **Found by** a developer, from a lead of [the tester of folds](../../leads/tester-folds.md). It is the remainder of [old-epoch-fails-restored-copy.md](old-epoch-fails-restored-copy.md).
- **Promise:** An old page copy rebuilds from another if the log starts too late (`docs/internals/page-service.md`).
- **Symptom:** One of three copies stayed down for a restore of one log disk, 1,100 epochs, a truncation and one more epoch. It then became `failed` with "the log has another history"
  in 92 of 120 starts, and rebuilt in the others. With 10 epochs it rebuilt in 60 of 60.
- **Cause:** Its LSN is among the records that the restore kept unconfirmed. Without that epoch, `verify_history` cannot tell it from a copy of the lost history.
  The starts that rebuilt had skipped that check, which was [a worse bug](rebuild-replaces-other-history.md). Since its fix, the first start fails. Emptying the copy's directory rebuilds it.
- **Fix:** The gap lists the last 16 epochs of its unconfirmed records, and the log keeps every gap. A copy whose position is in one of them has the log's history.
  A gap of an earlier release has no list, so such a copy still fails and keeps its runs.
- **Not chosen:** The copy could rebuild if its last epoch began at or below the gap's `restored_lsn`. That proves nothing: the restored disk may have an unacknowledged epoch
  that the lost history replaced, and the rebuild would then delete the only copy of acknowledged commits.
- **Test:** `a_copy_with_unconfirmed_records_of_a_forgotten_epoch_rebuilds` in `porthold-pageserver`.
  `tests/bugs/manual/forgotten_epoch_fails_page_copy.py` shows it on real processes. CI does not run that, since it retries a race to get an unconfirmed LSN.
- **Cost:** 16 bytes for each such epoch, in a field that 0.5.0 ignores.
