# A replaced embedded primary acknowledged a write that had no effect

- **Found by:** A tester of the [removal of the read leases](../../design/read-leases.md), which caused it. No release had it.
- **Symptom:** With `consistency=session`, a replaced primary that could not reach the log acknowledged an `UPDATE` to the value that its stale row already had. The successor's value stayed.
- **Cause:** A commit that changed no page skipped the log, because the transaction's start had confirmed the role. With `consistency=session` it no longer had.
- **Fix:** On a connection with `consistency`, that commit is an empty record, as it is through a node.
- **Cost:** One durable append for each such transaction.
- **Test:** `tests/bugs/fixed/deposed_primary_acknowledges_unchanged_write.py`.
