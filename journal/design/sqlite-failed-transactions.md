# Failed calls and failed transactions in SQLite

SQLite takes an I/O error for a broken disk: it rolls back, returns to autocommit mode, and in many places drops the error. Here a
timeout is routine. Each place had its own remedy (statistics, `table_list`, an R-tree's retry, a script that cannot roll back), and
testers found seven more. Two rules replace the remedies. The design was compared with the sources of SQLite 3.39 and 3.55.

## A failed transaction stays open

`failed_transaction.rs`. At the end event of the statement that rolled back, the library clears SQLite's autocommit flag, which is all that
`BEGIN` does. Drivers therefore send their `COMMIT` or `ROLLBACK`, and no `BEGIN` of their own. Locks, reads and statements are refused meanwhile.
The savepoint observer's `xSync` fails the commit, even under a new trace callback.

- A blob and a schema load have no end event, because they have no text. SQLite sends one to any statement whose timer runs, so a failure starts the timers.
- The savepoints are created again, so that a driver can unwind them. Only `ROLLBACK TO` the one that began the transaction revives it. Names repeat
  (rusqlite gives all the same one), so the library keeps the whole stack.
- `BEGIN` replaces a failed transaction. The manual of 0.5.0 said to repeat a transaction, and did not ask for `ROLLBACK`. It does so only
  directly after an error, because JDBC in autocommit mode tests for a transaction with `begin;` after each statement that succeeds.
- A failed `COMMIT` ends the transaction, since Go's drivers and the shell send nothing more. JDBC and PDO send `ROLLBACK`, so one succeeds.
- `OR ROLLBACK` and `RAISE(ROLLBACK)` are the application's own rollbacks, and behave as on a local file.

| Rejected | Why |
|---|---|
| Stay in autocommit mode, and refuse writes | Python skips `rollback()` and `commit()` then. The first could not clear the state, and the second would report success |
| Return a code at which SQLite does not roll back | `ROLLBACK TO` could keep the earlier writes. But interrupts and failed writes need this design anyway, and the modules give other codes a meaning: FTS5 takes `SQLITE_ERROR` for corruption |
| Run `BEGIN` | An authorizer, a progress handler or a failed allocation can stop it |

## A failed call fails its statement

`failed_call.rs`.

| The call ran under | Then |
|---|---|
| An executing statement | The statement is interrupted, its later calls and its commit fail, and its end event gets the call's code |
| A compilation | The schema and the virtual tables are discarded before the next statement runs. That one is compiled again |
| The check of the schema after `no such table` | The parser's error is replaced |
| A blob or a backup | SQLite returns the code itself |

| Rejected | Why |
|---|---|
| Wrap the methods of each module | It misses pragmas, functions and the application's modules |
| Simulate a failed allocation, which SQLite never ignores | `sqlite3_prepare` would return `SQLITE_NOMEM` |
| Under `writable_schema`, discard a partial schema afterwards | Tried. The sweep showed that `PRAGMA index_list` and `no such table` answer from it with no further call |

`tests/vfs/failed_read_sweep.rs` fails each page's read in turn under 54 statements, inside and outside a transaction. All its tests fail without the change.
It also passed on SQLite 3.40.1, 3.45.1 and 3.50.4. On 3.39.4 a pragma that reads or writes only the header does not check for an interrupt, so in a
failed transaction it is refused as it compiles.

## Cost

- After an I/O error or an interrupted write in a transaction, the application must end the transaction before it uses the database again. That includes a transaction that has only read.
- Five more private fields are located at the first open: the autocommit flag, the flag that ignores schema errors, the count of executing statements, the authorizer, and the parser's error.
- From Python on a loaded machine, in three alternating runs of 0.5.0 and a build with this change, a cached statement in a transaction took this much
  processor time: a point read 1.49 to 2.11 us before and 1.66 to 1.69 us after, and an update 1.26 to 1.34 us before and 1.44 to 1.45 us after.
  The second build had other changes too.
