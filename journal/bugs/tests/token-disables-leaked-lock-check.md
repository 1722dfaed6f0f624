# An SQL function disables the check of a leaked lock

- **Found by:** the failover tester, in the fix of [export-after-rtree-rollback-is-old.md](../sqlite/export-after-rtree-rollback-is-old.md).
- **Symptom:** After a rollback under an R-tree and `porthold_token()`, a read in the primary's process misses an acknowledged commit. Without the call, the read is refused.
- **Cause:** `create_call` ignores that the authorizer has denied the pragma of `release_leaked_lock`. Its `check_held_lock` finds the snapshot still current, and clears `may_have_leaked_lock`. The calling statement uses no table, so the lock stays.
- **Fix:** Every transaction that begins under an earlier lock is checked at its first statement that uses the file. See [sqlite-statement-trace.md](../../design/sqlite-statement-trace.md).
- **Test:** `lock_that_cannot_be_released_fails_only_a_stale_read`, and `tests/bugs/manual/token_disables_leaked_lock_check.py`.
