# A failover crashed a writer of an FTS5 table

- **Found by:** A tester of the SQLite library.
- **Symptom:** `SIGSEGV` in `sqlite3VtabBegin`, in a transaction that built on a pending commit.
- **Cause:** A statement nested in FTS5's `xBegin` waited for that commit, and its end event rolled the transaction back. [The first fix](fts5-write-crashes-after-lost-commit.md) exempted that one statement.
- **Fix:** No statement waits at its start, and a lost commit defers no rollback. It is a failed read.
- **Cost:** See [the design](../../design/sqlite-group-commit.md#no-pending-byte-reaches-sqlite).
- **Test:** `tests/bugs/fixed/failover_crashes_full_text_writer.py`.
