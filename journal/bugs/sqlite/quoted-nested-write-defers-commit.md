# A nested write to a single-quoted table succeeds uncommitted

- **Found by:** the tester of hooks, from the cost in [refused-flush-loses-fts-terms.md](refused-flush-loses-fts-terms.md).
- **Promise:** A write is acknowledged when it is durable.
- **Symptom:** With `autocommit_returning=1`, a `RETURNING` whose trigger wrote an FTS5 table is at a row. An SQL function's `INSERT INTO 'main'.'card_payments'` succeeds,
  and a later rollback loses it, in 10 of 10 runs. With double quotes it is refused.
- **Cause:** `is_shadow_table_write` took any single-quoted, qualified name with an underscore for a shadow table.
- **Fix:** `full_text.rs` requires the suffix of a table that a flush writes, a virtual table of the remaining name, and a second shadow table of the same module.
  It only compiles queries of them. If an authorizer hides the answer, the write is allowed as before, since a refused flush loses terms.
- **Cost:** Two compilations for each statement of a flush behind an unfinished write. An SQL function's own write to a real shadow table, in that form, still passes.
- **Checked** on SQLite 3.40.1 with FTS3, FTS4 and FTS5: 63 combinations of settings, names and authorizers kept every term over 40 flushes each.
- **Test:** `refuses_a_nested_write_that_only_resembles_a_flush`, and `tests/bugs/manual/quoted_nested_write_defers_commit.py`.
