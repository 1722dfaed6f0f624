# The tester of the savepoint observer

Tested at e64f3b0e: the change of 6efaaeb6, and then with the fixes below.

## Bugs

- **Fixed:** a heap overflow when a virtual table's `xBegin` takes the write lock after four other tables, and lost rows on a SQLite without virtual tables.
  [The bug's entry](../bugs/sqlite/busy-attached-file-defers-commit.md) has both.
- **Fixed later:** with `autocommit_returning=1`, a busy write to a temporary table makes the next transaction's first write fail (`busy_temporary_write_refuses_transaction`).
- **Fixed later:** the array that the observer replaces is leaked. The fix of the overflow extends that from 5 and 10 earlier virtual tables to 4 and 9.

## What held

- The source of 3.41.2 and 3.55.0 grows `aVTrans` by five. In 3.55.0, every use of the array, of `VTable` and of `Module` in a transaction fits the observer's fields.
- About 63,000 random operations gave the results and errors of a local file, on Debian's 3.40.1 and on a 3.41.2 with lookaside memory. Each transaction first wrote 0 to 11
  FTS4, FTS5 and R-tree tables of temporary and attached databases. The rest were writes to every database, nested savepoints, `ROLLBACK TO`, commits that a foreign key failed,
  dropped virtual tables, schema changes, blobs, a close inside a transaction, `VACUUM`, and backups in both directions.
- About 10,000 of those ran under valgrind after the fixes, with no invalid access and no leaked observer. Checks of uninitialized values were off.
  Valgrind needs a build with a smaller `MAX_FRAME_COUNT` and the feature `rustix/use-libc-auxv`.
- With `autocommit_returning=1`, a write became busy outside a transaction, with and without an open cursor, and was reset or retried in a later one. Of 24 cases, 18 matched a local file,
  and 6 got the refusal above. `BEGIN` discards the statement savepoint, so the late reset undoes nothing.

## Leads, from the source

- A failed `sqlite3_close`, and a write lock that `xSync` takes, left a transaction with no observer. Both were reproduced and [fixed](../bugs/sqlite/busy-attached-file-defers-commit.md).
- A backup into the database leaves its observer until the next transaction ends. With `SQLITE_DEBUG`, a `SAVEPOINT` before that would fail an assertion.
