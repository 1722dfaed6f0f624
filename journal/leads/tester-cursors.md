# The tester of cursors

Compared builds with and without 934ba74 and 93d1954, on SQLite 3.40.1 and 3.55.0.

## What held

- 1,200 random sequences of 14 operations on each version: cursors, `RETURNING`, savepoints and SQL functions over main, temporary and attached FTS4, FTS5 and R-tree tables.
  No index disagreed with its table.
- About 600 cases on each version of a flush behind a `RETURNING`, over module options, quoted names, authorizers and limits. No term was lost.
- 840 transactions on each version over a local main database and an attached one, by journal mode, kind of `BEGIN`, open cursor and write. Each failure has a bug script.
- One workload each of Django, SQLAlchemy, peewee, sqlite-utils and the shell, with backups and `VACUUM`, on SQLite 3.40.1. None was newly refused.

## Leads

- Not run: the parameters that are appended to `get_uri`, writable blobs, a `WriterQueue`, and any fault of the cluster.
