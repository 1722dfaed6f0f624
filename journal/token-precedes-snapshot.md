# A transaction's token precedes its snapshot

**Found by** the tester of libraries. It breaks "in a transaction, it is the snapshot's LSN".

**How it showed.** `BEGIN`, `SELECT porthold_token()`, another connection's commit, and then a read. The transaction saw a balance of 2, and
the database at its token had 1. A session that keeps that token can go backwards on another replica.

**Cause.** A deferred `BEGIN` takes no lock, and `get_token` then returns the visible LSN without starting the read transaction.

**Test.** `tests/bugs/open/token_precedes_snapshot.py`.
