# A failed queued commit keeps its changes to an attached WAL file

- **Found by:** the tester of hooks. It is a gap in [failed-queued-commit-keeps-temporary-changes.md](failed-queued-commit-keeps-temporary-changes.md).
- **Promise:** A `WriterQueue` transaction whose commit fails rolls back its attached tables. One that writes two named databases is refused.
- **Symptom:** One transaction inserts an order. The next runs `INSERT OR IGNORE` of the same order from an attached file in WAL mode, and deletes it there.
  The log is down, and the commit fails with `Unknown`. The order is in neither database, in 3 of 3 runs. With a rollback journal the file keeps it.
- **Cause:** The main file has a write lock, so the commit hook waits for `SQLITE_FCNTL_COMMIT_PHASETWO`. A WAL file has committed in phase one.
  `check_commit` does not refuse the transaction, since a file with no changed page gets no `SQLITE_FCNTL_SYNC`.
- **Fix:** Before `COMMIT`, the queue refuses a transaction that has write locks on `main` and on a named file.
- **Cost:** Such a transaction is refused even if its write to `main` changed nothing.
- **Tests:** `failed_queued_commit_rolls_back_an_attached_wal_file`, `queued_write_to_a_wal_file_is_refused_even_if_its_write_to_main_changes_nothing`, and `tests/bugs/manual/failed_queued_commit_keeps_wal_changes.py`, which builds a Rust program.
