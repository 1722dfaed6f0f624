# A refused flush loses the terms of a full-text index

- **Found by:** the tester of SQLite modules. It is a regression of [nested-write-defers-commit.md](nested-write-defers-commit.md): the script passes without that fix.
- **Promise:** A write transaction is one atomic durable commit.
- **Symptom:** With `autocommit_returning=1`, a `RETURNING` whose trigger writes an FTS5 or FTS4 table is at a row. A write of several rows to a temporary table fails with `SQLITE_PERM`.
  The `RETURNING` then commits with no error. On SQLite 3.40.1, `MATCH` finds none of its rows, and `integrity-check` gives `SQLITE_CORRUPT_VTAB`.
  A `SELECT` from an `fts5vocab` table fails too, and leaves that corruption error. On 3.54.1 both statements fail, and the index is intact.
- **Cause:** A statement journal calls each table's `xSavepoint`, and `fts5vocab` flushes its index. `check_file` now refuses these nested writes, since they are outside
  `sqlite3VtabInSync`. The index drops its pending terms after a failed flush, and the refusal leaves the transaction open.
- **Fix:** Once the transaction has written a virtual table, a nested write to a shadow table is allowed. SQLite does not record who prepared a statement, so it is
  recognized by the form that FTS3, FTS4 and FTS5 use: `REPLACE INTO 'main'.'notes_data'`. The first attempt missed the `flush` command that FTS4 runs since 3.44.
- **Cost:** In such a transaction, an SQL function's write of exactly that form passes too, and commits only with the `RETURNING`. Another module that flushes with
  another form gets `SQLITE_PERM`.
- **Rejected**, and not built: finding the table in `sqlite_schema`, since a read error inside the callback would roll back the `RETURNING`.
- **Test:** `full_text_index_flushes_behind_an_unfinished_returning`, and `tests/bugs/manual/refused_flush_loses_fts_terms.py`, which lost the terms only before SQLite 3.44.
