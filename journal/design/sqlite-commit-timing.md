# `autocommit_returning=1` commits when a local file would

**Problem.** SQLite commits when a connection's last running write ends. With `autocommit_returning=1`, release 0.4.0 promised more: that each statement
which finishes is durable. It refused writes behind a `RETURNING`, from a trace callback that the application can replace, and by setting `query_only`.
That needed a parser for the flushes of full-text indexes, and a correction of the row of `PRAGMA query_only`. Its own refusals lost
[rows](../bugs/sqlite/returning-with-fts-loses-commit.md) and [index terms](../bugs/sqlite/refused-flush-loses-fts-terms.md), and two cases had no fix:
[a write to a shadow table](../bugs/sqlite/shadow-table-write-defers-commit.md), and [a later `EXPLAIN`](../bugs/sqlite/later-cursor-defers-returning-commit.md).
Stock SQLite 3.40 and 3.55 do the same in both on a local file.

| Option | Result |
|---|---|
| More checks | Three were built and undone. They are in those two entries |
| SQLite's timing for everyone | Prototyped. A driver that ignores the error of a reset would lose its last write in silence |
| **SQLite's timing with the parameter, and refusals without it** | Chosen. The promise is narrower, and a comparison with a local file can test it |

**A failed commit still fails the next statement.** The file notes that a running write can return early when it takes the write lock, and again when it commits or fails.
The statement's start event now reports the failure too, since a statement under another cursor's shared lock takes no lock.
A commit that SQLite rejects by itself, as for a deferred foreign key, is not reported twice. The VFS cannot tell whether the application saw that error,
and Django gets it from `fetchone` in ordinary use.

**By default, no call returns with an autocommit write uncommitted.** A write behind such a one takes no lock, and has no start event if it is a blob's or untraced,
so nothing can refuse it. Three things left the write lock held, and each now ends before the application has control.

| Cause | Now |
|---|---|
| `PRAGMA incremental_vacuum` returns a row for each page | The library runs it to its end as SQLite compiles it, as SQLite does with many pragmas. The statement itself then does nothing |
| `SQLITE_BUSY` from an attached file, up to SQLite 3.50 at least | The end event resets the write |
| An SQL function of the write leaves a writable blob or a write's cursor open. The write returned `SQLITE_DONE` with no commit | The end event rolls back and fails the write |

SQLite omits the end event unless the statement's start time is set, so taking the write lock sets it. The field is found by a probe, like the others.
Only `SQLITE_NOMEM` can replace `SQLITE_DONE`, and only in an explicit transaction, which explains the odd error of the third case.
That deleted the check of deferred commits at the start event, and every write to the `query_only` flag.

| Other options for the vacuum | Result |
|---|---|
| Refuse it outside a transaction | Simplest, but it breaks ordinary programs to protect rare ones |
| Only the check at the start event | A blob, or a write after a new trace callback, would succeed uncommitted, which 0.4.0 refused |
| Set `query_only` from its lock to its release | Built in `d27f2bca`. `PRAGMA temp.query_only` read the library's value, and a 1 that it set was cleared afterwards |
| Answer `SQLITE_FCNTL_PRAGMA` with `SQLITE_OK` | By the sources, the statement has a column with no name, at which Python raises `MemoryError`. So the library empties the pragma's name instead. If a SQLite ignores that, the lock refuses the vacuum |

A mistake on the way: after that `SQLITE_NOMEM`, `sqlite3_errcode` still has `SQLITE_DONE`. A nested vacuum passed it to the parser, which then ran a statement that it had not finished.

**Tests.** `every_pair_of_statements_commits_as_on_a_local_file` opens one of 8 unfinished writes and then one of 18 statements, with and without a new trace callback,
and closes them in both orders, with and without reading their rows. After each call it compares the result codes and another connection's view with a local file's.
All 1,148 cases agree, the two open bugs among them. Four more are left out, because they showed [an older bug](../bugs/sqlite/rolled-back-write-changes-cache.md).
`returning_commits_as_on_local_file.py` compares the sequences of four earlier scripts on SQLite 3.40, and checks that the default refuses each.

A wrong guess: the first run's `fts5: checksum mismatch` from the reader's `integrity_check` looked like a lost flush. The local file's reader gave the same, and a new connection gave `ok`.
