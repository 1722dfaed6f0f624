# The SQLite statement checks and database names

`52dd766` and `1a63777`, on real clusters, compared with a build from before them. The finds are
[unfinished-explain-loses-commit](../bugs/sqlite/unfinished-explain-loses-commit.md), [unfinished-pragma-refuses-begin](../bugs/sqlite/unfinished-pragma-refuses-begin.md)
and [refusal-interrupts-last-error](../bugs/sqlite/refusal-interrupts-last-error.md).

## What held, in one run each

- The checks are active in 9 hosts: apsw with SQLite 3.39.4, 3.42.0, 3.45.3, 3.50.4 and 3.55.0, Python and the shell with 3.40.1, the shell with 3.53.4, and better-sqlite3 12.
- The same results as before: `.trace`, `.timer`, `.dump`, `.backup`, `.restore`, `set_trace_callback`, apsw's `trace_v2`, SQLAlchemy, Django's `migrate`,
  blobs, `serialize` within transactions, `ATTACH` and `DETACH`, 300 commits from 6 threads, a fork, closing the loading connection, and an exit with an open cursor.
- 7 kinds of local `ATTACH`, and a VFS that inherits from `unix`.
- A database that the earlier build created as `/srv/a/bank` opens under 4 paths, and then in that build again.
- 15 calls in a transaction while the page nodes were paused, with and without an open cursor, hid no rollback.
- `tests/independent/run`, and the 94 tests of `tests/vfs`. Only those covered `WriterQueue` and rusqlite's hooks.

## Seen, with no script

- A file name of 63 bytes leaves no room for the directory's checksum, so it matches in any directory. By the code, that starts at 56 bytes if the directory does not fit.
- `/srv/x/../a/bank` is refused for `/srv/a/bank`.
- The first open writes three errors of the scratch connection to SQLite's error log.
- A `sqlite3_profile` callback now gets the internal statements of `VACUUM`, since the tracer sets the mask that `VACUUM` has cleared.
- After a reported timeout in the constructor of an FTS5 table or an R-tree, the `BEGIN` of the retry fails too. That cost is recorded.
- A local `ATTACH` with an unrelated `address` parameter is now refused.

## Not tried

- A build with `SQLITE_OMIT_TRACE`, which no test covers either.
- An automatic extension that attaches a Porthold database: the scratch connection may recurse.
- Two copies of the library in one process.
- A write behind a statement that got `SQLITE_BUSY` and was not reset, since found to be [a bug](../bugs/sqlite/busy-statement-defers-commit.md).
