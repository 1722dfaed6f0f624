# A denied SQL function corrupted an FTS4 index

- **Found by:** a tester of the connectors.
- **Symptom:** A transaction committed a row that its index lacked, as on a local file with SQLite 3.40.1.
- **Cause:** The table's own query for its pending terms failed to compile, with `SQLITE_ERROR`, and the table dropped them. Only other codes failed the transaction.
- **Fix:** `SQLITE_ERROR` fails a transaction that has written to a virtual table if the connection already has that code at the statement's end event. SQLite stores the outermost statement's code only after that event.
- **Test:** `denied_function_corrupts_full_text_index`, which also checks that ordinary errors keep the transaction.
- **Cost:** By reading, an ordinary error directly after another one can fail such a transaction.
