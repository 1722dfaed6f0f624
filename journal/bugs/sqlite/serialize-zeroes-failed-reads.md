# `sqlite3_serialize` zeroed unreadable pages

- **Found by:** The SQLite tester.
- **Symptom:** With the page nodes paused, the image had zeroed pages and the call succeeded.
- **Cause:** SQLite 3.40 discards the read's error. The source of 3.55 returns NULL.
- **Fix:** Before 3.55, the VFS loads the file under the call's shared lock, whose failure is reported. Inside an open transaction there is no such lock, so it is loaded as the call's statement starts: see [sqlite-statement-trace.md](../../design/sqlite-statement-trace.md).
- **Test:** `tests/bugs/fixed/serialize_zeroes_failed_reads.py`. The case of an open transaction is `serialize_in_transaction_zeroes_pages`.
- **Cost:** A second copy of the file in memory during the call. Not measured.
