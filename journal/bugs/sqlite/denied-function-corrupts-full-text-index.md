# A denied SQL function corrupted an FTS4 index

- **Found by:** a tester of the connectors.
- **Symptom:** A transaction committed a row that its index lacked, as on a local file with SQLite 3.40.1.
- **Cause:** The table's own query for its pending terms failed to compile, with `SQLITE_ERROR`, and the table dropped them. Only other codes failed the transaction.
- **Fix:** `SQLITE_ERROR` fails a transaction that has written to a virtual table if the connection already has that code at the statement's end event. SQLite stores the outermost statement's code only after that event.
  Each statement's start clears an earlier code. Testers showed that keeping it failed harmless transactions, and that comparing messages missed a repeated denial.
- **Test:** `denied_function_corrupts_full_text_index`, `repeated_error_fails_full_text_transaction` and `repeated_denial_corrupts_full_text_index`.
- **Cost:** A statement whose SQL function runs a failing query also fails such a transaction.
