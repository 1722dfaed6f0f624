# A brief read error under an R-tree committed half a transaction

- **Found by:** The clients' tester.
- **Symptom:** After one fetch timeout in an R-tree's `INSERT`, the transaction's earlier statements were rolled back and its later ones committed, with no error. In autocommit mode the connection stayed on one snapshot.
- **Cause:** SQLite rolls back the whole transaction when a nested read fails. The R-tree drops that error and reads again, since it expects an I/O error to persist. The VFS served the retry, so the statement went on outside the transaction, and left a blob open.
- **Fix:** After a read error, every lock and read fails until the statements that were executing have ended. A cursor that is between rows counts only until any of them ends. A statement's address can be reused, so its count of runs is zeroed as a mark.
- **Test:** `read_error_that_an_r_tree_retries_fails_the_statement`, and `rtree_timeout_commits_half_transaction.py` and `rtree_timeout_freezes_snapshot.py` in `tests/bugs/fixed`.
- **Cost:** A read error resets `SQLITE_STMTSTATUS_RUN` of the running statements. After one in a blob or a backup, the connection's reads fail until an open cursor is reset.
