# The write after a refused commit corrupts an attached database

- **Found by:** the tester of cursors.
- **Promise:** A write transaction is one atomic durable commit.
- **Symptom:** A local file with a rollback journal attaches the database with `allow_attach=1`, and a cursor on it is open. A transaction over both gets `SQLITE_PERM`.
  The connection's next write succeeds, and every connection then gets `SQLITE_CORRUPT`, in 3 of 3 runs. If it uses the same pages, it commits the refused rows too. c5f2325 does the same. Before 93d1954 a plain `BEGIN` and `INSERT` sufficed.
  Since then the early check must be missed, as in [late-index-flush-keeps-wal-changes.md](late-index-flush-keeps-wal-changes.md), after a change of the trace callback,
  or when an SQL function writes the local file late in a large autocommit write.
- **Cause:** `check_commit` refuses at `SQLITE_FCNTL_SYNC`, after SQLite has written the super-journal's name to the database's journal. The local file rolls back first, and
  deletes the super-journal, since its VFS does not see the other journal. SQLite's `pager_playback` then takes the transaction for committed, and restores no page.
  The cursor keeps the page cache, so the next write commits the refused transaction's header.
- **Fix:** The journal in memory stores zeros for the magic number that ends the super-journal's record, so SQLite finds no name and always plays the journal back.
  No commit with a super-journal is allowed, so that is right whatever made it fail. In the source of SQLite 3.55.0, no other write consists of that number alone.
- **Cost:** If no local file's journal has the name yet, nothing deletes the super-journal, a small `-mj` file beside the main database.
- **Checked** on SQLite 3.40.1: 576 refused or rolled-back transactions under a cursor, by order of the files, journal mode, `synchronous`, kind of `BEGIN`, size and trace callback.
  The next write was right in each. Six left that file, all with an unwritten main database and the local file attached last.
- **Rejected:** failing the record's write. It would need a second place that reports the refusal, for the same result.
- **Test:** `write_after_a_refused_commit_excludes_its_pages`, and `tests/bugs/manual/refused_commit_corrupts_database.py`.
