# What a `porthold_execute` script means

Every script ran on one connection that the process shared. State leaked in both directions. One caller's
`CREATE TEMP TABLE payments` swallowed another's inserts, and its `PRAGMA ignore_check_constraints=1` let
another overdraw. A caller's own temporary tables, `case_sensitive_like`, `query_only` and authorizer were
ignored. `ROLLBACK; BEGIN` committed the second half of a script.

## Options

| Option | Result |
|---|---|
| Copy the caller's state to the queue's connection | Impossible. SQLite has no way to read an authorizer, a function or a collation |
| Refuse scripts by a list of pragmas and temporary objects | Cannot see an authorizer that answers `SQLITE_IGNORE`, or a trigger's effects. A list is also never complete |
| Run each script on its caller's connection, on top of the queue's changes | Exact by construction, and not built. The caller holds the connection's mutex, and hosts such as Node need their callbacks on their own thread, so the lock would pass between threads for each script. That adds a wakeup and a cold page cache to a serial section of 20 us |
| **Compile on both connections, and queue only what compiles alike** | Chosen. Anything else runs on the caller's connection with its own commit, so the comparison can be conservative without breaking a program |

`EXPLAIN` lists a statement's bytecode with that of its triggers. The other inputs were found by reading every
use of `db->flags` in `vdbe.c`, `vdbeaux.c`, `btree.c` and `func.c` of SQLite 3.55, and the pager's own settings:
five pragmas, three limits, and the identity of functions, collations and virtual tables. The queue now runs
only `INSERT`, `UPDATE`, `DELETE` and `SELECT` on the main database, so its connection has no state to leak but
`last_insert_rowid`, `foreign_keys` and those limits, which are set for each script.

The queue's side is compiled on the caller's thread, on a spare connection, because the queue's thread is the
bottleneck. That thread only checks that the schema's version is still the one that was compared.

## When to compare again

| Option | Why not |
|---|---|
| In every call | See the cost below |
| A prepared statement of our own on the caller's connection, and `sqlite3_expired` | `sqlite3_close` fails while it exists, and some hosts finalize every statement that they can list. An authorizer that changes its mind without being set again would never be asked |
| **As long as the calling statement is not compiled again** | Chosen. It is what a prepared statement means in SQLite anyway |

A statement has no identity but its address, which `malloc` reuses. An entry therefore needs the same text, the
same count of recompilations, and a count of runs that is exactly one higher. That still mistakes
`SELECT porthold_execute(?) WHERE ?` for an earlier statement if its first runs make no call, so only a
statement without branches is remembered.

## Speed

The load is `benchmark compare`'s payments from 512 threads, on a 32-core VM that other work kept busy, so
CPU time says more than the rates do. Five alternating runs of 3 s on new connections, at load averages of 23 to 39:

| Calling statement | Version | Payments/s | Queue thread, us each | Process, us each |
|---|---|---|---|---|
| Kept prepared | 23d1ca3 | 25,884 to 32,772 | 20.4 to 24.4 | 109 to 134 |
| | Now | 13,968 to 30,351 | 22.9 to 26.7 | 121 to 158 |
| Prepared for each call | 23d1ca3 | 29,008 to 32,022 | 19.9 to 20.9 | 122 to 131 |
| | Now | 15,789 to 25,893 | 21.3 to 24.6 | 234 to 304 |
| With literal values in the script | 23d1ca3 | 19,619 to 29,320 | 32.0 to 40.1 | 132 to 147 |
| | Now | 11,702 to 25,799 | 34.9 to 41.8 | 372 to 413 |
| A script with its own commit | Now | 175 to 349 | | |

Those runs include each connection's first comparisons, and other changes since 23d1ca3. To isolate the check, one
process alternated rounds of 1 s with it and without it, on warm connections. These are the medians of 20 rounds for
the first row and of 10 for the others, in two runs at load averages of 45 to 133:

| Calling statement | Without the check | With it |
|---|---|---|
| Kept prepared | 7,828; 10,335 | 7,558; 9,731 |
| Prepared for each call | 7,392; 14,112 | 4,162; 8,463 |
| With literal values | 5,556; 22,549 | 2,601; 15,115 |

So a comparison costs about 130 us of the caller's CPU for each connection that compiles, and a prepared statement
avoids it. The first version kept the queue's programs in a set behind a `RwLock`, which scripts with literal values
wrote in every call: 3,000 to 12,000 a second. An array of atomic digests raised that to 6,500 to 22,000.
Reading the schema's version once for each hold of the lock, instead of for each script, had no measurable effect.

## Wrong guesses

- `EXPLAIN` has no side effect. `EXPLAIN PRAGMA` applies the pragma, so a statement's kind is read from its
  first keyword before it is compiled. `EXPLAIN UPDATE` sets `changes()` to 0, which the test against a plain
  transaction caught. Nothing can set it back, so a script that reads it before writing is refused.
- Reading settings is harmless. `PRAGMA max_page_count` ends a read transaction, which turns
  `defer_foreign_keys` off, so that one is read first.
- Few hosts change a limit, so a difference can cost a commit. better-sqlite3 lowers `SQLITE_LIMIT_LENGTH` on every
  connection, and lost group commit altogether. The run-time limits now travel with the script.
- A pragma can run in a script on the caller's connection. By the source, `case_sensitive_like` cannot replace
  `like()` while the calling statement runs, and no pragma is undone by a rollback. Only three are allowed.

## What cannot be seen

Hooks can be replaced but not read. A replaced built-in collation could be detected exactly by registering our
own with a destructor, but that would overwrite one that an earlier automatic extension had installed, and
corrupt its indexes. Both are now [read from the connection](../bugs/sqlite/queue-skips-hooks.md).

## Import and export

Both work below SQLite's statements, so `query_only` and authorizers did not reach them. They now compile an
`ATTACH` of the path and a `CREATE TABLE`, and look at the bytecode. A directory parameter was considered for
exports, but `VACUUM INTO` already takes any path from whoever may `ATTACH`.

## The tests on 23d1ca3

`tests/vfs/script_state.rs` runs each script three times, changes the connection's state, runs it again, and
compares the result code and all tables with a plain transaction's. It also asserts that the state changes the
plain result. All 13 tests failed on 23d1ca3. For example, balances rose in `main.items` while a temporary
`items` existed, `LIKE 'a%'` matched `Alice` under `case_sensitive_like`, a denied `UPDATE` committed, and a
replica's export succeeded. `ROLLBACK; BEGIN` in a `WriterQueue` function committed too.
