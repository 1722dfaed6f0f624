# The savepoint observer leaked SQLite's array of virtual tables

- **Found by:** [the tester of the savepoint observer](../../leads/tester-savepoint-observer.md).
- **Symptom:** A transaction that first wrote several temporary virtual tables leaked 40 bytes.
- **Cause:** The replaced array may be in the connection's lookaside, which `sqlite3_free` must not get.
- **Fix:** A probe locates the lookaside's bounds, and an array outside them is freed. One inside keeps its slot until the connection closes, so the loss is bounded. If the probe fails, nothing is freed.
- **Test:** `transaction_that_first_writes_temporary_virtual_tables_leaks_nothing`.
- **Cost:** One more private field is read.
