# An open blob or a plain cursor kept the wheel on an old snapshot

- **Found by:** The tester of the rules for failed transactions.
- **Symptom:** A query, a transaction, a blob or `serialize()` missed a commit that the same process had just made.
- **Cause:** SQLite takes no new snapshot while a statement is unfinished. The wheel ended only the statements of its own cursors.
- **Fix:** A read-only blob is wrapped, and moves to a database in memory when the connection needs a snapshot. A `sqlite3.Cursor` can be neither found nor wrapped, so the library refuses a statement that starts under an outdated snapshot. Only the wheel asks for that, because other drivers run queries in loops over a cursor.
- **Test:** `tests/bugs/fixed/wheel_reads_snapshot_of_open_handle.py`.
- **Cost:** The copy of a blob. A query in a loop over such a cursor can get `SQLITE_BUSY_SNAPSHOT`. `blobopen`, `backup` and `serialize` take one more snapshot outside a transaction.
