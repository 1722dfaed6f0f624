# A SQLite that cannot trace had no statement checks

- **Found by:** the developer of [sqlite-statement-trace.md](../../design/sqlite-statement-trace.md).
- **Symptom:** A SQLite built with `SQLITE_OMIT_TRACE` opened a database with no error, and had none of the checks. By the source, so did a host whose automatic extension restricts the scratch connection.
- **Fix:** The open fails with the reason unless the tracer can be installed. The scratch connection drops an automatic extension's authorizer.
- **Cost:** Such a SQLite cannot use the VFS.
- **Test:** `test_sqlite_that_cannot_trace_is_refused`, which compiles one.
