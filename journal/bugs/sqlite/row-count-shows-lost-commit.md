# A row count, a rowid and a function argument showed a lost commit

- **Found by:** A tester of the SQLite library.
- **Symptom:** A write counted and passed to a function a row whose commit was then lost in a failover.
- **Cause:** A write that returned no rows read pending changes, and these results leave SQLite with no call to the VFS.
- **Fix:** SQLite gets no byte of a commit that is not durable: the read waits. The list of guarded results is deleted.
- **Cost:** See [the design](../../design/sqlite-group-commit.md#no-pending-byte-reaches-sqlite).
- **Test:** `tests/bugs/fixed/row_count_shows_lost_commit.py`, and `changes_and_last_insert_rowid_show_no_lost_commit` and `function_of_the_application_sees_no_lost_commit`, which were expected failures.
