# A refusal interrupts `porthold_last_error()`

- **Found by:** the tester of the SQLite statement checks, from the code.
- **Promise:** After a statement fails a check, `porthold_last_error()` has the reason.
- **Symptom:** After a write behind an unfinished pragma is refused, `SELECT porthold_last_error()` and `SELECT 1` fail with `SQLITE_INTERRUPT` until the pragma's cursor ends. So does the fetch of its rows, which the reason recommends. After a failed `sqlite3_serialize` beside an open cursor, `ROLLBACK` fails in the same way.
- **Cause:** Since `52dd766` a check fails its statement with `sqlite3_interrupt`. SQLite clears that flag only when no statement is running, and this refusal always leaves one. The Rust tests read the reason without SQL.
- **Fix:** The write is refused at the write lock, with no interrupt. The reason now recommends only closing the cursor.
- **Second fix:** A write that shares the lock is [refused with no interrupt](refusal-rolls-back-returning.md) (`tests/bugs/fixed/check_interrupts_open_cursors.py`). Any other check clears its interrupt at the end event (`failed_check_interrupts_no_other_statement`), unless the statement is nested or a write is running, whose transaction may have been rolled back.
- **Cost:** An interrupt of the application that arrives between those two events ends no other statement.
- **Test:** `refuses_every_autocommit_write_behind_an_unfinished_statement`, and `tests/bugs/manual/refusal_interrupts_last_error.py`.
