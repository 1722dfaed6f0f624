# `porthold_export` used the snapshot of an open cursor

- **Found by:** the [tester of libraries](../../leads/tester-libraries.md), from the source.
- **Promise:** With no LSN, the export is of now.
- **Symptom:** With an unfinished `SELECT` on the connection, the file lacked a commit that had been acknowledged before the call.
- **Cause:** The function preferred the connection's snapshot, as `porthold_token()` does.
- **Fix:** It asks the log for its end, unless the call or the URI has an LSN. That holds in an explicit transaction too, whose snapshot `porthold_token()` names.
- **Test:** `export_without_an_lsn_ignores_the_snapshot_of_a_cursor_or_a_transaction`.
