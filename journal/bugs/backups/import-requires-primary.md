# `import` refused a cluster without a `primary` node

- **Found by** the tester of the operator's tools, on a cluster for SQLite.
- **Cause:** it waited for a primary, although a backup goes straight to the log.
- **Fix:** without a `primary` node, it neither waits for one nor promotes one.
- **Test:** `tests/bugs/fixed/import_requires_primary.py`.
- **Cost:** none.
