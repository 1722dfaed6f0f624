# An interrupted restore cuts the id files inside an import

- **Found by:** The tester of snapshots, in a review of `bca356b`. The script passes on a build from before it.
- **Symptom:** Two marked disks took the snapshot of a third, which was truncated among the ids of an import. Their nodes were killed before the first entry, and restarted.
  They then answered "the commit ids of an import are not all recorded", so no primary started without the third node (L2).
  If 34 MiB of commits followed the import, they dropped 66 of 78 recent id files instead, and the resend of an imported UUIDv7 got `EXPIRED`.
- **Cause:** `remove_outcomes_past_marked_log` in `consensus/recovery.rs` cuts the files at the checkpoint in the second attempt. The last file then keeps an `import_lsn` above its `through_lsn`.
  If it was merged with later outcomes, the recorder reads a batch of ids again, and `add_imported_file` clears the files.
  After a cut among the import's pages, their records count as outcomes: an export had 107 ids instead of 102.
- **Fix:** The cut is skipped while the log ends inside an import. The files may stay ahead there, since the restore [cannot continue](interrupted-restore-serves-partial-import.md) until a copy has passed the import's end, and a cut follows that copy.
- **Cost:** None.
- **Test:** `interrupted_restore_keeps_the_id_files_of_an_import`, and `tests/bugs/manual/interrupted_restore_cuts_imported_ids.py`.
