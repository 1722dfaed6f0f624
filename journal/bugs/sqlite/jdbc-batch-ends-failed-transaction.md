# A failed JDBC batch ended its failed transaction

- **Found by:** a tester of the connectors.
- **Symptom:** In a transaction that SQL text had begun, a retry after a failed `executeBatch` committed alone.
- **Cause:** The driver tests for a transaction with `begin;` in a `finally` block. The library took that for the application's retry, a `BEGIN` directly after an error.
- **Fix:** The Java stack tells the driver's test apart. A native image has none, and keeps this bug.
- **Test:** `jdbc_failed_batch_ends_failed_transaction`.
- **Cost:** One stack trace for each such `BEGIN`.
