# Drivers and ORMs

`812670f` and `c3111af`, with a release build of `399eb74` on real clusters. The finds are
[a lost write under FTS](../bugs/sqlite/returning-with-fts-loses-commit.md), [a refusal's rollback](../bugs/sqlite/refusal-rolls-back-returning.md),
[a write behind a blob](../bugs/sqlite/writable-blob-defers-commit.md) and [a copy at old addresses](../bugs/restores/copy-at-old-addresses-commits-to-original.md).

## What held, in one run each

| Test | Result |
|---|---|
| One short program each for Django (with `migrate` and an FTS5 trigger), SQLAlchemy in transactions, peewee, sqlite-utils, pandas and PDO without `RETURNING` | The results of a local file |
| 12 call sequences around `RETURNING`, `count_changes` and blobs, on a plain table, FTS4, FTS5 and an R-tree, with apsw | 38 of 48 as on a local file. 6 are the lost write under FTS, and 4 the documented refusal |
| A commit, its resend and a read from phpredis, redis-rb (pipelined), node-redis (RESP 2 and 3) and valkey-py | Each id committed once |

## Leads

- PDO's `query("INSERT ... RETURNING id")->fetchColumn()` loses a single row under an FTS5 trigger. The connection's next statement succeeds.
- With SQLAlchemy's `AUTOCOMMIT`, a loop that inserts for each row of an `UPDATE ... RETURNING` fails with `interrupted`. The refusal is a recorded cost, but the `UPDATE` is rolled back too.
- Not run: better-sqlite3 and Node's ORMs, JDBC, the SQLite drivers of Ruby, Perl and Tcl, the examples of the embedding libraries, and any driver under faults or TLS.
