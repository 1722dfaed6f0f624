# After a new trace callback, an attached database keeps its snapshot

- **Found by:** the developer of [new-trace-callback-hides-rollback.md](new-trace-callback-hides-rollback.md), as the remainder of that fix. It predates it.
- **Symptom:** With `allow_attach=1`, a transaction sets a trace callback. It then ends under `locking_mode=EXCLUSIVE`, or rolls back under an R-tree that was used before the `ATTACH`. The next `PRAGMA user_version` is old.
- **Cause:** SQLite keeps the lock, and no code of the library runs before the wrong answer. A connected R-tree keeps the module that it had.
- **Fixed** by [the removal of `allow_attach`](../../design/sqlite-no-attach.md). Rejected, and not built:
  - A progress handler that restores the tracer: it changes when the application's own handler runs, and can be replaced too.
  - An entry of the library's own in `aVTrans`, which would see the end of every transaction: SQLite allocates and grows that array itself, so a mistake corrupts the host's heap.
- **Failed attempt:** `cache_size=0` on the attached database makes SQLite read the header from the file again, where the lock is checked. In the script, that
  removed the old answer after `locking_mode=EXCLUSIVE`, but not after the rollback, which keeps the header's page pinned. It would also take SQLite's page cache
  from every attached database, and override the application's setting.
- **Test:** `tests/bugs/fixed/new_trace_callback_keeps_attached_snapshot.py`.
