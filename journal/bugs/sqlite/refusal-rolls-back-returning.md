# A refused write rolls back the `RETURNING` before it

- **Found by:** the drivers' tester, in `c3111af`. The script passes on 0.3.0.
- **Promise:** With `autocommit_returning=1`, a failure that a driver ignores also fails the connection's next statement.
- **Symptom:** Python fetched one of two rows of an `INSERT ... RETURNING`, and a second write was refused. As the refusal advises, the program closed the cursor and repeated the write. Both calls succeeded, but the first statement's rows were gone, so a payment named an order that does not exist.
- **Cause, from the source:** `handle_start` refuses a statement by an interrupt. SQLite rolls back the whole transaction of an interrupted write, and both statements share it.
- **Fix:** The connection's `query_only` bit is set from the refused write's start event to its end event, so SQLite fails it with no rollback.
- **Cost:** A write to SQLite's private state, and the message `attempt to write a readonly database`.
- **Test:** `refused_write_keeps_the_changes_of_an_unfinished_returning`, and `tests/bugs/manual/refusal_rolls_back_returning.py`.
