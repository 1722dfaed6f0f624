# A `PRAGMA query_only` that was prepared behind a `RETURNING` reads 1

- **Found by:** the tester of cursors, from the cost in [returning-shows-query-only.md](returning-shows-query-only.md).
- **Symptom:** With `allow_attach=1` and `autocommit_returning=1`, the pragma is prepared behind an unfinished `RETURNING`, and first stepped after its end. It gives 1, in 3 of 3 runs.
  The application never set it. c5f2325 gives 0.
- **Cause:** SQLite compiles the tracer's flag into the statement. `handle_row` corrects the row only while the commit is pending.
- **Fix:** Once the tracer has set the flag on a connection, the start event of such a pragma enables row events, and its row is corrected if the flag is clear.
  A pragma that holds the application's own earlier value is compiled again, since each change of the flag expires all statements.
- **Cost:** On such a connection, each start event looks at the statement's first keyword. After a change of the trace callback there is no event, and the row stays 1.
- **Rejected:** expiring all statements as the flag is cleared, which would also stop running ones.
- **Test:** `query_only_that_was_prepared_behind_a_returning_has_the_value_of_the_application`, and `tests/bugs/manual/prepared_pragma_shows_query_only.py`.
