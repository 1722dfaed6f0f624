# A timeout under `writable_schema` corrupted an index

- **Found by:** A tester of the SQLite library.
- **Symptom:** Later inserts skipped a unique index.
- **Cause:** With that pragma, `sqlite3InitOne` ignores every error, and keeps the part of the schema that it has read.
- **Fix:** A failure during a compilation clears the flag that ignores errors, until the schema has been discarded. So the load fails with the I/O error.
- **Cost:** See [the design](../../design/sqlite-failed-transactions.md#cost).
- **Test:** `tests/bugs/fixed/writable_schema_timeout_corrupts_index.py`, and `fails_each_read_of_a_schema_load`.
