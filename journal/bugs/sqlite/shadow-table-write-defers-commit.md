# An SQL function's write to a shadow table succeeds uncommitted

- **Found by:** the tester of cursors, from the cost in [quoted-nested-write-defers-commit.md](quoted-nested-write-defers-commit.md).
- **Promise:** A write is acknowledged when it is durable.
- **Symptom:** With `autocommit_returning=1`, a `RETURNING` that wrote an FTS5 table is at a row. An SQL function's `REPLACE INTO 'main'.'notes_config'` succeeds,
  and another connection does not see it, in 3 of 3 runs. Without the quotes it is refused. c5f2325 does the same with the quotes.
- **Cause:** `may_be_index_flush` cannot tell it from the index's own statement.
- **Closed** by promising only [the timing of a local file](../../design/sqlite-commit-timing.md). An SQL function can prepare the index's own text with the same flags, and SQLite records no caller, so no test of the statement is complete.
  Two changes were built, run on SQLite 3.40.1, and undone.
  1. **Refusing both** passes this script, and brings back [a worse bug](refused-flush-loses-fts-terms.md): `refused_flush_loses_fts_terms` gives 2 rows and 0 matches.
  2. **Allowing only a text with a parameter**, or FTS4's `flush` command, passes both scripts. The same write with `VALUES(?,?)` still succeeds uncommitted, so it fixes only this script's spelling.
     It would also lose terms with any version of SQLite that flushes with literal values.
- **Test:** `tests/bugs/fixed/returning_commits_as_on_local_file.py`.
