# After one timeout, an R-tree stored no insert

- **Found by:** A tester of the SQLite library.
- **Symptom:** For the life of the connection, lookups returned nothing, and each `INSERT` committed without its row.
- **Cause:** With an auxiliary column, `rtreeSqlInit` overwrites the error of its read of `sqlite_stat1`, and leaves its statements NULL.
- **Fix:** After a failure during a compilation, the schema and every virtual table are discarded before the next statement runs.
- **Cost:** See [the design](../../design/sqlite-failed-transactions.md#cost).
- **Test:** `tests/bugs/fixed/rtree_connect_timeout_loses_writes.py`, and `fails_each_read_of_an_r_tree`.
