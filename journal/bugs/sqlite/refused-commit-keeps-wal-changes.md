# A refused transaction commits in a main database that is a WAL file

- **Found by:** the tester of recent client changes, from [failed-queued-commit-keeps-wal-changes.md](failed-queued-commit-keeps-wal-changes.md).
- **Promise:** A transaction that writes two named databases is refused, since it could commit in only one.
- **Symptom:** A connection to a local WAL file attaches the database with `allow_attach=1`, and moves a row into it. `COMMIT` gives `SQLITE_PERM`,
  and the row is in neither database, in 3 of 3 runs. With a rollback journal the file keeps it. c5f2325 does the same.
- **Cause:** `check_commit` runs at `SQLITE_FCNTL_SYNC`, in the attached database's phase one. The WAL file has committed in its own phase one, which comes first.
- **Fix:** An attached database that has changed is also checked as the commit takes its exclusive lock, which precedes every phase one.
  If `BEGIN EXCLUSIVE` or a full page cache has taken that lock earlier, it is checked at the start event of `COMMIT`, `END` or `RELEASE`.
- **Cost:** The second refusal has the message `interrupted`, leaves the transaction open, and also fails the release of an inner savepoint.
  By the source, only the late check applies under an inherited `journal_mode=OFF`, or if the lock was taken early and the commit has no such event:
  after a change of the trace callback, or in an autocommit statement whose SQL function then writes the WAL file.
- **Open until** [the removal of `allow_attach`](../../design/sqlite-no-attach.md): the case of the trace callback (`untraced_commit_keeps_wal_changes`). No code of the library then runs before the WAL file's commit.
  The failed attempts are in [unchecked-commit-keeps-wal-changes.md](unchecked-commit-keeps-wal-changes.md).
- **Test:** `refused_transaction_commits_nothing_in_an_earlier_wal_file`, and `tests/bugs/manual/refused_commit_keeps_wal_changes.py`.
