# A backup of a restored log can expire ids that should run (open)

- **Found by:** A tester of the operator's tools, from a lead.
- **Symptom:** All log nodes are restored from one disk that was catching up, with id files over 5 million ids ahead of its records. After an export and an import, dated ids get `EXPIRED`. Nothing runs twice.
- **Cause, by reading:** `truncate_files` keeps the `earlier_age` of a file that starts above the log's end, and `remove_outcomes_after` keeps `forgotten_times`. An export uses those, and not the dated files, which were cut correctly.
- **Fix:** Not tried. Take the bounds from the dated files after such a cut.
- **Test:** `tests/bugs/manual/cut_id_files_expire_later_id.py`, which needs 8 million commits.
