# Normal locking resumed an old snapshot

- **Found by:** the tester of the SQLite fixes.
- **Symptom:** A read with `consistency=latest` returned an old row after `PRAGMA locking_mode=NORMAL`.
- **Cause:** SQLite releases the kept lock only at the end of the next transaction, and the VFS checked only the current mode.
- **Fix:** Partial. Once a read has seen the exclusive mode, reads are refused until the lock is released. With no read in between, the VFS gets no call under that mode, and the bug is open. Marks on statements, as for a temporary R-tree, would miss a next transaction that has a `BEGIN`, and slow every attached read.
- **Test:** `tests/bugs/fixed/normal_locking_after_refusal_is_old.py`, and for the open case `tests/bugs/open/normal_locking_resumes_old_snapshot.py`.
