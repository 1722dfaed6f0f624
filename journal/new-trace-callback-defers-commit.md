# A new trace callback lets a write succeed behind an unfinished `RETURNING`

- **Found by:** the tester of refusals, in `f67a3c5`. An earlier build refuses the write.
- **Promise:** A write transaction is acknowledged when it is durable. A new trace callback suspends the checks only until the next lock.
- **Symptom:** With `autocommit_returning=1`, a `RETURNING` was the first statement after `set_trace_callback`, also with `None`. A plain `INSERT` behind it succeeded, and a later `ROLLBACK` removed its row.
- **Cause, from the source:** `install_callback` sets `may_be_resetting` as the `RETURNING` takes its lock. It stays set while that statement is at a row, so `check_file` refuses no write.
- **Fix:** None yet.
- **Test:** `tests/bugs/open/new_trace_callback_defers_commit.py`.
- **The earlier fix stays:** its bugs lose rows with no trace callback.
