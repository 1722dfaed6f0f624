# A rebuild deletes the runs of a page copy of a lost history

- **Found by** a developer, from a question in [forgotten-epoch-fails-page-copy.md](forgotten-epoch-fails-page-copy.md).
- **Promise:** A page disk of another history makes the node `failed`, and no file changes: it may hold commits that the log has lost (`docs/internals/page-service.md`).
- **Symptom:** One of three copies had a commit that a restore dropped. It stayed down for 1,100 epochs, a truncation and one more epoch. In 6 of 20 starts it then rebuilt from a peer,
  and no file had the commit any more. With 10 epochs that happened in 0 of 20. With no further epoch and no `last-record` file, it happened in 2 of 20.
- **Cause:** A log node answers a subscription below its start with `TOOOLD`, unless it can refute the client's saved position. `supervise` began the rebuild on that answer,
  and cancelled the `verify_history` that ran beside it.
- **Fix:** After `TOOOLD`, `supervise` runs `verify_history` to its end before it rebuilds. It does not rely on an earlier result, since the log may have been restored since.
  Both cases then kept their runs in 20 of 20 starts.
- **Cost:** A rebuild takes one more status request, and does not begin while the log has no leader. The copy of
  [forgotten-epoch-fails-page-copy.md](forgotten-epoch-fails-page-copy.md) now always fails, where the race let it rebuild in 28 of 120 starts.
- **Test:** `a_copy_of_another_history_does_not_rebuild_before_the_history_check` and `a_copy_with_lost_records_of_a_forgotten_epoch_fails` in `porthold-pageserver`,
  and `tests/bugs/manual/rebuild_replaces_other_history.py`.
