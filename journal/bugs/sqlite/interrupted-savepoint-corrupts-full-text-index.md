# An interrupted `SAVEPOINT` corrupted a full-text index

- **Found by:** A tester's fuzzer, which cancels one random statement of each transaction.
- **Symptom:** The transaction committed rows that its FTS4 or FTS5 index lacked. SQLite 3.40.1 does so on a local database too.
- **Cause:** A full-text table writes its pending terms at a savepoint, and in FTS4's `optimize()`. It drops them if that is interrupted. The statement counts as a read, so SQLite does not roll back.
- **Fix:** An interrupt of any statement fails a transaction that has written to a virtual table. An inner `RELEASE` that fails is never taken for a failed commit, which would return to autocommit mode.
- **Test:** `tests/bugs/fixed/interrupted_savepoint_corrupts_full_text_index.py`, and `failed_inner_release_keeps_the_transaction_open` in Rust. That one also passes without the rule for an inner `RELEASE`, because SQLite itself rolls back at a failed read. No test has reached that rule.
- **Cost:** A cancelled query ends such a transaction, which it need not on a local file.
