# Ending a script's transaction under an interrupt

`sqlite3_interrupt` during a script with its own commit left half a transfer in an open transaction. A script that
shared a commit reported `interrupted`, and committed. The facts below are from the source of SQLite 3.55.

## Why `ROLLBACK` failed

The interrupt flag stays set until no statement is running, and the statement that called `porthold_execute` is
running. So every statement inside the function fails. SQLite rolls back by itself only if the interrupted statement
writes. A progress handler or an authorizer can stop `ROLLBACK` too, and after a failed allocation nothing compiles.

| Option | Result |
|---|---|
| Repeat `ROLLBACK`, or prepare it first | It counts as read-only, so it fails with no effect |
| Fail the calling statement with an I/O error | It uses no database, so SQLite skips the rollback |
| Keep a write statement running, and fail it | No savepoint can be opened meanwhile |
| `sqlite3_backup_finish`, which rolls back its target | It leaves the connection out of autocommit mode |
| Clear the flag | It has no interface, and would need a write into a private structure |
| **Interrupt the connection, and step a write statement** | Chosen. SQLite documents the rollback, and one path serves every cause |

The statement is `VACUUM;`. It cannot run in a transaction, asks no authorizer, and has no white space, which is
where the parser checks the flag. It is prepared before each statement of the script, for a failed allocation, and again
afterwards, since `CREATE INDEX` expires it. If memory runs out between such a statement and the next preparation,
neither works. The file then fails every method, so that the next statement fails and SQLite rolls back.

## Reporting the outcome

- A waiting caller checks for an interrupt every 20 ms. It withdraws its script, or interrupts the queue's connection.
  One mutex decides between that and the commit.
- SQLite calls the progress handler once more after a statement has ended, and replaces its result. So an interrupted
  `COMMIT` that has ended the transaction is `UNKNOWN`.
- Returning the token to an interrupted statement is not enough: Python steps once more and raises `interrupted`.
  The function therefore fails with `UNKNOWN`, and the token in the message.

**What remains:** SQLite can fail the calling statement after the function has returned. In a review's run of Python
with random timing, 10 of 1,645 calls with an interrupt and 6 of 1,417 with a progress handler raised
`SQLITE_INTERRUPT` after a commit. No function can prevent that. A plain `INSERT` on an in-memory database of SQLite 3.40.1
also commits and reports `interrupted`, at 6 of its 9 progress callbacks.

## The other ignored results

| Result | Finding |
|---|---|
| The queue's `ROLLBACK` | A `WriterQueue`'s connection can have a handler or an authorizer. It now uses the same path |
| The queue's `COMMIT` | An authorizer could ignore it, and the job reported success. A handler could fail it after it had committed |
| `porthold_import`'s commit | An unknown outcome was reported as a refusal |
| Compiling a script for comparison | An interrupt counted as a mismatch, and the script then ran |
| `PRAGMA mmap_size`, read-ahead, the base of a difference, the cache of verified scripts | A failure costs only time |
| `sqlite3_reset`, `sqlite3_finalize`, `sqlite3_backup_finish` | They repeat the result of the last step |
| Sends on the queue's channels | The caller is gone, or gets `UNKNOWN` from the dropped sender |

## Tests

`tests/vfs/interrupts.rs` stops a script at each progress callback in turn, in three ways, and `tests/out_of_memory.rs`
fails each allocation. All seven tests fail on faf9f36. The first version of the second missed the savepoint case there:
opening the queue took more allocations than the script, so the index had passed the script's before it ever ran.
