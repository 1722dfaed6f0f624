# A transaction's token precedes its snapshot

**Found by** the tester of libraries. It breaks "in a transaction, it is the snapshot's LSN".

**How it showed.** `BEGIN`, `SELECT porthold_token()`, another connection's commit, and then a read. The transaction saw a balance of 2, and
the database at its token had 1. A session that keeps that token can go backwards on another replica.

**Cause.** A deferred `BEGIN` takes no lock, and `get_token` then returns the visible LSN without starting the read transaction.

**Fix.** In a transaction with no snapshot, the function takes one. **Cost:** it can then wait and fail as a read does, and a later write can get `SQLITE_BUSY_SNAPSHOT`.

**Test.** `token_of_a_transaction_that_has_not_read_fixes_its_snapshot`, and `tests/bugs/manual/token_precedes_snapshot.py`.
