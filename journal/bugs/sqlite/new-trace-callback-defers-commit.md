# A new trace callback lets a write succeed behind an unfinished `RETURNING`

- **Found by:** the tester of refusals, in `f67a3c5`. An earlier build refuses the write.
- **Promise:** A write transaction is acknowledged when it is durable. A new trace callback suspends the checks only until the next lock.
- **Symptom:** With `autocommit_returning=1`, a `RETURNING` was the first statement after `set_trace_callback`, also with `None`. A plain `INSERT` behind it succeeded, and a later `ROLLBACK` removed its row.
- **Cause, from the source:** `install_callback` sets `may_be_resetting` as the `RETURNING` takes its lock. It stays set while that statement is at a row, so `check_file` refuses no write.
- **Fix:** The [two rules](blob-close-loses-fts-commit.md) that replace `may_be_resetting`. They also cover a callback that is set while the `RETURNING` is at a row.
- **Cost:** In that case a full-text index cannot flush either. The `RETURNING` then rolls back, and the next statement reports that.
- **Test:** `new_trace_callback_allows_no_write_behind_an_unfinished_returning`, `commit_that_a_new_trace_callback_prevents_fails_the_next_statement`, and `tests/bugs/manual/new_trace_callback_defers_commit.py`.
