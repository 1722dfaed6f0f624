# Normal locking resumed an old snapshot

- **Found by:** the tester of the SQLite fixes.
- **Symptom:** A read with `consistency=latest` returned an old row after `PRAGMA locking_mode=NORMAL`.
- **Cause:** SQLite releases the kept lock only at the end of the next transaction, and the VFS checked only the current mode.
- **Fix:** At first partial. Once a read has seen the exclusive mode, reads are refused until the lock is released. With no read in between, the VFS gets no call under that mode. Marks on statements, as for a temporary R-tree, would miss a next transaction that has a `BEGIN`, and slow every attached read. The lock is now released as its transaction ends: see [sqlite-statement-trace.md](../../design/sqlite-statement-trace.md).
- **Test:** `tests/bugs/fixed/normal_locking_after_refusal_is_old.py`, `exclusive_locking_that_begins_in_a_transaction_keeps_no_lock` and `tests/bugs/manual/normal_locking_resumes_old_snapshot.py`.
