# A backup of a restored log expired ids that should run

- **Found by:** A tester of the operator's tools, from a lead.
- **Symptom:** All log nodes are restored from one disk that was catching up, with id files over 5 million ids ahead of its records. After an export and an import, dated ids got `EXPIRED`. Nothing ran twice.
- **Cause:** `truncate_files` kept the `earlier_age` of a file that starts above the log's end, and `remove_outcomes_after` kept `forgotten_times`. An export uses those, and not the dated files, which were cut correctly.
- **Fix:** After such a cut, both come from the dated files and their own forgotten times. The primary already decides from those whether a forgotten id may run, so no id runs that it would refuse.
- **Not covered:** If the dated files start above the log's end too, or a release up to 0.4.0 wrote the disk, the later times stay. They only refuse ids.
- **Tests:** `export_after_a_restore_expires_no_id_of_a_snapshot_that_was_ahead`, and `tests/bugs/manual/cut_id_files_expire_later_id.py`, which needs 8 million commits.
- **Cost:** Such a cut reads every remaining dated file once. Not measured.
