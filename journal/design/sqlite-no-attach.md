# A writable database cannot be attached

**Problem.** `allow_attach=1` let a local main database attach a Porthold one. Three losses stayed open, each the remainder of an earlier fix:
[an old header](../bugs/sqlite/new-trace-callback-keeps-attached-snapshot.md) after a new trace callback, and
[two](../bugs/sqlite/refused-commit-keeps-wal-changes.md) [scripts](../bugs/sqlite/unchecked-commit-keeps-wal-changes.md) in which a refused transaction commits in a WAL file.
They have two causes. SQLite commits its databases in order, so the main file commits before the VFS of an attached one can refuse.
And it reports an unqualified pragma only to the main file, but applies it to all.

| Option | Result |
|---|---|
| More checks | Six were built, and each left a narrower case. They are in the entries above |
| Keep the option with a warning | A known loss would stay |
| **Remove the option** | With Porthold as main, it commits first and sees every pragma. A prototype found all five triggers of the three scripts safe that way |

Attaching local files, attaching a snapshot with `lsn=`, and `VACUUM INTO` remain. A snapshot cannot become stale or commit, and
the target of `VACUUM INTO` closes before the application can run a pragma.

**Deleted with it**

- The checks at the exclusive lock, at the start of `COMMIT`, and at an index's flush.
- The probe of the connection's locking mode, its check at each read, and the pragma that enabled `xFetch` on an attached file.
- The check for `journal_mode=OFF` at the commit. Only inheritance could set that mode, since the pragma itself is refused.
- The erasure of a super-journal's name from the journal. With Porthold as main, the super-journal cannot be opened.

**Tests.** The three scripts and the Rust tests of refused transactions keep their triggers, with the roles of the two databases swapped.
One difference showed: after a refused `RELEASE`, SQLite has rolled back but leaves an empty transaction open, whose `COMMIT` succeeds.
By its source it does so after any failed commit of a `RELEASE`. That was [a loss](../bugs/sqlite/retried-release-commits-nothing.md). The tests of inherited modes became `inherits_no_unsafe_mode_from_an_attached_file`.
