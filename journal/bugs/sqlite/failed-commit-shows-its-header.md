# A connection reads the header of its failed commit

**Found by** the tester of libraries. It breaks "a transaction sees a prefix of the durable commits", with default settings.

**How it showed.** With a `SELECT` cursor unfinished, a transaction set `user_version=2`. Another process took over, and `COMMIT` failed with
`SQLITE_IOERR_WRITE`. `PRAGMA user_version` then returned 2, so a migration would count as applied. `schema_version` does the same.
On SQLite 3.40.1, `serialize` returned only zeros, with no error, also after a commit that timed out.

**Cause.** The failure of `SQLITE_FCNTL_COMMIT_PHASETWO` puts SQLite's pager in its error state, which lasts until the last cursor closes.
The B-tree keeps the changed page 1, and header pragmas read it directly. Every other page fails in the pager, with no call to the VFS,
so the preloaded image does not help a `sqlite3_serialize` that ignores errors. No statement check knows of that state.

**Fix.** The file records both ways into that state: a failed commit, until the shared lock is released, and a failed write, until a rollback completes.
The second showed the same header after `SQLITE_FULL`. Meanwhile, each statement that uses the file fails with `SQLITE_IOERR_READ`. A failure of the local journal file is not recorded.

**Test.** `open_cursor_exposes_no_header_of_a_failed_commit`, `open_cursor_exposes_no_header_of_a_transaction_that_did_not_fit`, and `tests/bugs/manual/failed_commit_shows_its_header.py`.
