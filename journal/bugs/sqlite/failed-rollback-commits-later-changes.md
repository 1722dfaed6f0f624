# After a refused rollback, the next rollback keeps its changes

- **Found by:** the tester of rollbacks.
- **Promise:** A transaction that is rolled back commits nothing.
- **Symptom:** A transaction writes the database and an attached file, and fills SQLite's page cache. It is rolled back under an open cursor, with the page service paused and
  the header evicted. The next transaction's `ROLLBACK` succeeds, and a write after the cursor has closed commits that transaction's rows, on SQLite 3.40.1 and 3.55.0.
  Before 29ef60f, and on c5f2325, it needs no fault.
- **Cause:** `has_original_change_counter` cannot read the header, so `check_commit` refuses the rollback's sync. `SQLITE_PERM` is not an I/O error, so the pager keeps its
  write transaction and its cache. The next playback of that journal does not restore the later pages.
- **Fix:** If the header cannot be read, the refusal has the code `SQLITE_IOERR_WRITE`. The pager then enters its error state, and drops its cache once the last cursor closes.
- **Cost:** Until then the connection's statements fail, as after any failed write. A refused commit that cannot read the header has that code too, instead of `SQLITE_PERM`.
- **Test:** `tests/bugs/fixed/failed_rollback_commits_later_changes.py`.
