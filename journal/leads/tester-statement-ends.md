# SQLite's commit timing and statement ends

`d27f2bca` and then its fixes, for 40 minutes on real clusters, with SQLite 3.39.4, 3.40, 3.45.3, 3.50.4 and 3.55.0. The author's three leads all reproduced.
The finds are in [the default's commit timing](../design/sqlite-commit-timing.md), [busy-attached-file-defers-commit](../bugs/sqlite/busy-attached-file-defers-commit.md),
[rolled-back-write-changes-cache](../bugs/sqlite/rolled-back-write-changes-cache.md), [retried-release-commits-nothing](../bugs/sqlite/retried-release-commits-nothing.md),
[full-text-rollback-keeps-snapshot](../bugs/sqlite/full-text-rollback-keeps-snapshot.md) and [untraced-pragma-reads-failed-header](../bugs/sqlite/untraced-pragma-reads-failed-header.md).

## What held after the fixes

- **Default settings.** Random sequences of 40 calls of the C interface mixed writes, FTS5, R-trees, blobs, cursors, savepoints, SQL functions that open cursors,
  a busy attached file, new trace callbacks and five pragmas. After each call, another connection had to see exactly the acknowledged rows.
  Before the fixes, a third of about 600 sequences failed on each version. After them, none of about 7,800 failed on 3.55, and 9 or 10 of about 8,600 on each other version.
  Each of those that was read is the open `untraced_busy_write_undoes_later_writes`.
- **`autocommit_returning=1`.** About 2,500 such sequences on each version ran on a local file too, with the same result codes and committed rows, and `integrity_check` passed.
  About 1% differed in two ways: reads fail while a rolled-back write is unfinished, as documented, and a lock that SQLite leaks is released sooner.
- **Faults.** Five runs of 100 or 180 s killed or paused log and page nodes 327 times, with `timeout_ms=400` and a cache of 2 MiB. Three threads paid in 13 ways, among them savepoints,
  blobs, `RETURNING`, `porthold_execute`, Django and SQLAlchemy. Of about 96,000 acknowledged operations no payment was lost, and none that failed with a definite code had committed.
  Two replica processes checked reads, `ATTACH` with `lsn`, exports, `VACUUM INTO`, backups and `serialize`: none was stale, mixed or corrupt.
- A commit that fails in a reset failed the next statement in all 108 combinations of statement, open cursor, trace callback and `mmap_size`.
- A script of FTS5, R-trees, vacuums, `.backup`, `.restore` and `.dump` gave the output of a local file in three shells.

## Seen, with no script

- On a local file, every version crashed in a sequence that steps `incremental_vacuum` after a rollback. The same sequence on Porthold got an error.
- An FTS5 cursor that is stepped after the rollback of its rows can fail with `SQLITE_CORRUPT_VTAB`. The database is intact.

## Not tried

- Other virtual tables that keep a blob open. One that is written in a temporary or attached database could keep a snapshot past an untraced rollback, as FTS5 did.
- rusqlite on real processes, which only `tests/vfs` covered, and a takeover or a restore during these workloads.
