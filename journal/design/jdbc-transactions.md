# JDBC's mode after an error

**Problem.** sqlite-jdbc never asks SQLite whether a transaction is open. `commit()` and `rollback()` run their statement and then a `BEGIN`, which
an error skips. `setAutoCommit` sets the driver's flag and then runs `commit;` or a `BEGIN`. After any of these fails, the driver and SQLite can
disagree, and [each statement of a payment commits alone](../bugs/sqlite/jdbc-continues-after-failed-commit.md). On a local file such errors are rare.

**SQLite's calls cannot decide it.** A failed `commit()` and a failed `setAutoCommit(true)` make the same calls, and so does the
`Statement.executeUpdate` that follows either. After the first, that write must not commit. After the second, it must be durable when it returns.
The options were compared by reading the driver's source.

| Option | Result |
|---|---|
| After a failed `commit;`, begin a transaction. In autocommit mode the driver follows each statement with `begin;` and `commit;`, which would end it | `executeUpdate` of a text sends neither, so it would succeed with no commit |
| Leave a failed transaction | Safe, but no retry without `rollback()` succeeds. The common `finally { setAutoCommit(true); }` leaves a connection that refuses all, and on which the driver refuses `rollback()` |
| Report success, and fail the driver's next statement, which does tell the two apart | Any other sender of `commit;` would get an acknowledgement of a lost commit |
| **Read the Java stack** | Chosen. It is exact, affects no other driver, and runs only at a `BEGIN`, or after a failed `COMMIT` or `ROLLBACK` |

`jdbc.rs` finds the virtual machine if the process has loaded one, and reads the calling thread's stack through JNI. The library then does what
the driver has skipped:

| Failed call | The library |
|---|---|
| `commit()`, with no transaction left | Begins a deferred one. It cannot take the write lock, which may be what failed |
| `commit()`, `rollback()` or `setAutoCommit(false)`, at its `BEGIN` | Also reports success. An error made programs pay again, and [pools lose writes](../bugs/sqlite/jdbc-pool-loses-writes.md) |
| `rollback()`, with no transaction | Reports success, so the driver sends its `BEGIN` |
| `setAutoCommit(true)`, with the transaction left open, as by a deferred foreign key | Rolls back |

A repeated `commit()` must not acknowledge the lost transaction, so the new one cannot commit until it has used a database.

**Limit.** A native image has no `libjvm.so`. There the older rule applies, which recognizes only the text of the driver's `BEGIN IMMEDIATE`. That was not run.
