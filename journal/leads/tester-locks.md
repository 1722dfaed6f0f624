# The checks at SQLite's write lock

`6f011aa`, `5a6b207` and `7ef942e`, with a release build of `2b7a0b9` on real clusters. The finds are
[an unfinished `RETURNING`](../bugs/sqlite/unfinished-returning-defers-commit.md) and [a retry after `SQLITE_BUSY`](../bugs/sqlite/busy-retry-defers-commit.md).
Both are older than those commits.

## What held

| Test | Result |
|---|---|
| Random calls on two connections, compared with a local WAL file: busy writes, cached statements, open cursors, savepoints, triggers, FTS4, FTS5 and an R-tree | 7 differences in 196,000 calls from Python (SQLite 3.40.1), apsw (3.55.0) and better-sqlite3 12.11.1. Each was a busy error on one side, and none a wrong row |
| Page nodes paused during one call of a transaction, with uncached statistics or virtual tables, in Python and apsw | 101 of 101 transactions committed exactly if no call failed. 64 failed, and each connection then read again |
| 1,463 sequences of up to three statements that are not reset, and then a write | 16 writes succeeded with no commit. The 11 that were examined are the retry's bug |
| `tests/independent/run` | Passed |

## Leads

- Four of the differences were a busy error from a read, after a rollback under an open R-tree cursor. `porthold_last_error()` was null. An earlier build does the same.
- In the other three, only the local file was busy. Two followed a rollback under an R-tree, and the third was not examined.
- better-sqlite3 11.10.0 ignores `SQLITE_USE_URI=1`, so the open is refused with the advice to set it. The manual's paragraph on URIs names no minimum version.
- Not tried: a write behind a writable blob with `autocommit_returning=1`, or behind `sqlite3_stmt_explain`, whose text has no `EXPLAIN`. Nor `allow_attach=1`, or the timing of busy handlers.
