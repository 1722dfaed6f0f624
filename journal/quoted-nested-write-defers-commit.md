# A nested write to a single-quoted table succeeds uncommitted

- **Found by:** the tester of hooks, from the cost in [refused-flush-loses-fts-terms.md](refused-flush-loses-fts-terms.md).
- **Promise:** A write is acknowledged when it is durable.
- **Symptom:** With `autocommit_returning=1`, a `RETURNING` whose trigger wrote an FTS5 table is at a row. An SQL function's `INSERT INTO 'main'.'card_payments'` succeeds,
  and a later rollback loses it, in 10 of 10 runs. With double quotes it is refused.
- **Cause:** `is_shadow_table_write` takes any single-quoted, qualified name with an underscore for a shadow table.
- **Open.**
- **Test:** `tests/bugs/open/quoted_nested_write_defers_commit.py`.
