# The tester of rollbacks

Compared builds with and without 29ef60f and cbad34d, on SQLite 3.40.1 and 3.55.0. Found no regression, and
[one case that 29ef60f misses](../bugs/sqlite/failed-rollback-commits-later-changes.md).

## What held

- 6,800 random sequences of 12 steps, compared with an in-memory model: the database alone, with an attached file, and attached to one. They cover each journal mode but `OFF`,
  each `synchronous` setting, savepoints, cache spills, cursors, writable blobs, FTS4, FTS5, R-trees, `VACUUM`, backups and `porthold_execute`.
  Without 29ef60f, the same sequences gave wrong reads and corruption.
- 2,200 more with 2,400 pauses of the log, and 1,400 with 5,500 pauses of the page service and a cache of 1 MiB. In one of the latter, a rollback over two databases kept the write lock.
- On each version, 1,536 transactions with an index flush or an unchanged virtual table, 72 backups by page size and lock, 8 cases of `query_only`, and 6 of an inherited `journal_mode=OFF`.
  cbad34d changed only the 16 flushes that had committed in a WAL file.
- 960 `WriterQueue` transactions with an attached file, on SQLite 3.55.0.

## Leads

- After a change of the trace callback and a rollback under an R-tree, a backup into that connection fails with "destination database is in use". It does so without these commits too.
- A refused commit under a local main database can leave a `-mj` file: 87 in those 6,800 sequences.
- Not run: a takeover, a restore or expired retention before the rollback, and a `WriterQueue` under a fault.
