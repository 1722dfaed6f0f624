# After a new trace callback, results confirmed a lost commit

- **Found by:** A tester of the SQLite library.
- **Symptom:** `ROLLBACK`, `PRAGMA page_count` and a constraint error each confirmed a commit that was then lost.
- **Cause:** Their waits were in the library's trace callback, which the application had replaced.
- **Fix:** SQLite gets no byte of a commit that is not durable: the read waits. No wait needs the callback.
- **Cost:** See [the design](../../design/sqlite-group-commit.md#no-pending-byte-reaches-sqlite).
- **Test:** `tests/bugs/fixed/new_trace_callback_shows_lost_commit.py`. The tester's script asserted a row count from the lost commit in its set-up, so this one accepts an error there.
