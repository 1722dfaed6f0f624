# A blob showed a lost commit

- **Found by:** A tester of the SQLite library.
- **Symptom:** With `mmap_size=0`, or through a writable blob, a row that the transaction had not used returned the bytes of a lost commit.
- **Cause:** The check was in `xRead` and `xFetch`, which SQLite skips for a page that it has cached.
- **Fix:** SQLite gets no byte of a commit that is not durable: the read waits.
- **Cost:** See [the design](../../design/sqlite-group-commit.md#no-pending-byte-reaches-sqlite).
- **Test:** `tests/bugs/fixed/read_only_blob_shows_lost_commit.py` and `blob_reads_no_lost_commit`.
