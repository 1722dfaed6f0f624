# An SQL function's write to a shadow table succeeds uncommitted

- **Found by:** the tester of cursors, from the cost in [quoted-nested-write-defers-commit.md](quoted-nested-write-defers-commit.md).
- **Promise:** A write is acknowledged when it is durable.
- **Symptom:** With `autocommit_returning=1`, a `RETURNING` that wrote an FTS5 table is at a row. An SQL function's `REPLACE INTO 'main'.'notes_config'` succeeds,
  and another connection does not see it, in 3 of 3 runs. Without the quotes it is refused. c5f2325 does the same with the quotes.
- **Cause:** `may_be_index_flush` cannot tell it from the index's own statement.
- **Open.** No fix was built. An SQL function can prepare the index's own text with the same flags, and SQLite records no caller, so no test of the statement is complete.
  - Refusing both loses the index's pending terms: see [refused-flush-loses-fts-terms.md](refused-flush-loses-fts-terms.md).
  - Comparing the whole text would refuse this script's literal values, but not the same write with parameters. It would also lose terms with any version of SQLite that changes a text.
- **Test:** `tests/bugs/open/shadow_table_write_defers_commit.py`.
