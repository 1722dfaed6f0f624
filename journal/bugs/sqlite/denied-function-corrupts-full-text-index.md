# A denied SQL function corrupted an FTS4 index

- **Found by:** a tester of the connectors.
- **Symptom:** A transaction committed a row that its index lacked, as on a local file with SQLite 3.40.1.
- **Cause:** The table's own query for its pending terms failed to compile, with `SQLITE_ERROR`, and the table dropped them. Only other codes failed the transaction.
- **Fix:** `SQLITE_ERROR` fails a transaction that has written to a virtual table if the connection already has that code at the statement's end event. SQLite stores the outermost statement's code only after that event.
  The message must differ from that at the statement's start. Without that, an ordinary error directly after another failed the transaction, as a second tester found.
- **Test:** `denied_function_corrupts_full_text_index` and `repeated_error_fails_full_text_transaction`.
- **Cost:** A statement whose SQL function runs a failing query also fails such a transaction.
