# A forgotten epoch fails an intact page copy after a restore (open)

- **Found by** a developer, from a lead of [the tester of folds](leads/tester-folds.md). It is the remainder of [old-epoch-fails-restored-copy.md](old-epoch-fails-restored-copy.md).
- **Promise:** An old page copy rebuilds from another if the log starts too late (`docs/page-service.md`).
- **Symptom:** One of three copies stayed down for a restore of one log disk, 1,100 epochs, a truncation and one more epoch. It then became `failed` with "the log has another history"
  in 92 of 120 starts, and rebuilt in the others. With 10 epochs it rebuilt in 60 of 60.
- **Cause, by the code:** Its LSN is among the records that the restore kept unconfirmed. Without that epoch, `verify_history` cannot tell it from a copy of the lost history.
  In `supervise`, that check races with the subscription, whose `TOOOLD` starts the rebuild.
- **Not fixed.** No attempt was made. Whether a copy that does have the lost history keeps its runs when the subscription wins was not tested.
- **Test:** `tests/bugs/manual/forgotten_epoch_fails_page_copy.py`, which showed it in 18 of 18 runs. CI does not run it: it retries two races that it cannot force,
  and takes over two minutes on a loaded machine.
