# A restore from a log disk that was just rebuilt refuses an older pin

- **Found by:** the tester of archives, in 1 of 19 restores of disks that were copied under load and faults.
- **Symptom:** A log disk was copied within 2 s of its rebuild, and restored to all three nodes. An older pin was still listed, but `AT` got `TOOOLD`.
- **Cause:** Recovery marks the disk `Intact` with `committed_lsn` 0. Only `save_progress` sets it, 2 s later. Until then `describe_tail` confirms nothing above the checkpoint,
  so the whole retained log counts as inside the gap. [The fix for elections](../restores/restore-after-vote-refuses-pin.md) does not cover this.
- **Fix:** The manifest update that ends recovery saves `committed_lsn`. It needs no further write.
- **Tests:** `rebuilt_disk_is_intact_only_with_its_committed_lsn` and `tests/bugs/manual/restore_after_rebuild_refuses_pin.py`.
