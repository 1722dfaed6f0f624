# A write by an SQL function succeeds behind an unfinished `RETURNING`

- **Found by:** the tester of refusals. It predates `f67a3c5`.
- **Promise:** A write transaction is acknowledged when it is durable.
- **Symptom:** With `autocommit_returning=1` and an unfinished `RETURNING`, a `SELECT` called an application's function that ran an `INSERT`. Both succeeded, and a later `ROLLBACK` removed the row. An open writable blob defers the commit too.
- **Cause, from the source:** `check_file` checks only an outermost statement here, and that one is a read.
- **Fix:** Nested statements are checked too, now that those of a commit are [recognized exactly](blob-close-loses-fts-commit.md). Their refusal uses `query_only`, since an interrupt would roll back the `RETURNING`.
- **Test:** `refuses_a_nested_write_behind_an_unfinished_returning_or_a_blob`, and `tests/bugs/manual/nested_write_defers_commit.py`.
