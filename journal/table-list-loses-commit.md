# `PRAGMA table_list` loses a transaction that Python then commits

- **Found by:** the failover tester, in the fix of [table-list-hides-rollback.md](table-list-hides-rollback.md).
- **Symptom:** An `UPDATE`, the pragma and `commit()` all succeed across one fetch timeout, and the update is lost. A confirmed commit must be durable.
- **Cause:** Only the next write reports the hidden rollback. Without one, the driver finds no open transaction, and sends no `COMMIT`.
- **Open.** A fix to try: make the pragma itself fail, for example by interrupting the connection at that read error.
- **Test:** `tests/bugs/open/table_list_loses_commit.py`.
