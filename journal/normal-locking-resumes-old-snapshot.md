# normal_locking_resumes_old_snapshot

- **Found by:** the tester of the SQLite fixes.
- **Symptom:** A read with `consistency=latest` returned an old row after `PRAGMA locking_mode=NORMAL`.
- **Cause:** SQLite releases the kept lock only at the end of the next transaction, and the VFS checked only the current mode.
- **Fix:** none yet.
- **Test:** `tests/bugs/open/normal_locking_resumes_old_snapshot.py`.
