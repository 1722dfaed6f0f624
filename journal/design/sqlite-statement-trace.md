# Checks at the start and the end of each SQLite statement

Twelve bugs had one cause: SQLite ran a statement, or ended a transaction, with no call to the VFS. The trace callback sees both.
It had been rejected because a connection has only one. `private_state/` now reads the application's, so `trace.rs` can forward its
events, and installs itself again at the next lock, read or SQL function after the application has replaced it.
The design was compared with the sources of SQLite 3.39 and 3.55, and tested on 3.40 and 3.55.

| Event | Condition | Action |
|---|---|---|
| End | The file is locked, in autocommit mode, and no statement reads | A pragma releases the lock. An attached file's own locking mode is reset first |
| Start | The transaction began under an earlier lock | Its first statement that uses the file fails if there is a later commit |
| Start | The compute has stopped, as after a restore | A statement that uses the file fails |
| Start | An I/O error during a compilation rolled back the transaction | The statement fails, once |
| Start | It is an autocommit write, and a pragma that writes is unfinished | It is refused |
| Start | It belongs to a `sqlite3_serialize` before 3.55 | The file is loaded, or the statement fails |
| End | It was interrupted after an SQL function had committed | Its code becomes `SQLITE_IOERR_FSYNC` |

The callback cannot fail a statement, so it interrupts the connection, and replaces the statement's result code at the end event.
That is the library's only write to SQLite's private state. The field is located by failing two statements with different codes, and
is written only while it holds the expected code. If any field is not found, the [open fails](../bugs/sqlite/omit-trace-skips-statement-checks.md).

**Tests:** `tests/vfs/statement_trace.rs`, where all but the test of forwarding fail without the change. Four older tests changed:
two now expect the right rows instead of `SQLITE_BUSY_SNAPSHOT`, and two get their refusal at the lock, as `SQLITE_PERM`.

**Cost**

- A cached point read from Python took 2.80 to 2.99 us of processor time before, and 2.85 to 3.15 us after, in three alternating runs on a loaded machine.
- A refused statement has the message `interrupted`, and interrupts the connection's open cursors.
- If a compilation in a transaction reports the read error of a virtual table, the next statement still fails once.
- If the application sets a trace callback inside a transaction, with an attached file or another database's R-tree, the next read fails if there is a later commit.

**Still open**

- Between the application's `sqlite3_trace_v2` and the next call to the library, no statement is seen (`new_trace_callback_keeps_attached_snapshot`).
  SQLite tells nobody of that call. The older checks in the file methods stay for that interval.

| Rejected | Why |
|---|---|
| The rollback hook | It runs while the failed statement still counts as a reader, so no statement can release the lock |
| A progress handler | It would have to run at every instruction |
| A wrapper of the R-tree module | It covers two of the bugs |
