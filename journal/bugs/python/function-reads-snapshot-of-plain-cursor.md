# An SQL function's query read the snapshot of a forgotten cursor

- **Found by:** a tester of the connectors.
- **Symptom:** With an unfinished `sqlite3.Cursor`, the query inside `SELECT get_balance()` missed an acknowledged commit.
- **Cause:** A nested query shares its enclosing statement's snapshot. That statement used no table, so nothing had checked the snapshot.
- **Fix:** The library remembers such a statement, and checks the queries that start while it runs.
- **Test:** `wheel_function_reads_snapshot_of_plain_cursor`.
- **Cost:** A statement after `porthold_token` under a cursor walks the connection's statements once. Not measured.
