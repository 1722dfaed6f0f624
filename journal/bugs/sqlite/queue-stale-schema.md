# The writer queue kept an old schema

- **Found by:** The SQLite tester.
- **Symptom:** After `ALTER TABLE`, valid scripts failed on every retry.
- **Cause:** `PRAGMA schema_version` does not reload the parsed schema.
- **Fix:** Every queue, `WriterQueue` included, queries `sqlite_schema` once for each hold of the write lock.
- **Test:** `queues_compile_for_the_schema_after_a_migration`.
- **Cost:** Not measured.
