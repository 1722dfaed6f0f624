# A restored log disk confirms a commit that it lacks

- **Found by** the tester of earlier leads. After a marked restore, the resend of a lost deposit returned its old LSN, and the balance stayed 100.
  One such disk among the three is enough, whenever the primary loads its ids from that node.
- **Cause:** a log node counts an entry as committed before its own disk has it (`handle_ready`), and `Recorder::record_outcomes` writes id files
  up to that LSN. A copy taken while the segment writes lag has ids past its log's end. `mark-restored` accepts it, and those ids end up inside the gap.
- **With no disk fault:** `fetch_snapshot` installs id files that are ahead of the receiver's log until it has caught up, and an older copy of a
  disk is beyond a change to the recorder. So the restore itself has to drop the ids inside its gap.
- **Fix:** `mark-restored` cuts the id files back to the disk's last record, and the recorder stops at the last entry that its own disk has synced.
- **Test:** `restore_drops_the_ids_that_a_disk_has_past_its_log` for the first, `tests/bugs/fixed/id_files_precede_their_records.py` for the second, and `tests/bugs/manual/restored_ids_confirm_lost_commit.py`.
  `tests/bugs/manual/restored_snapshot_confirms_lost_commit.py` shows the case of a snapshot.
- **A restore that 0.3.0 completed** kept such ids. Since 0.5.0, recovery removes every id inside a marked gap (`start_drops_the_ids_inside_the_gap_of_a_completed_restore`).
