# `import` needed the parent of its directory

- **Found by** the tester of the operator's tools: it failed with a bare `ENOENT`.
- **Cause:** it tried to create `PARENT/.`.
- **Fix:** it creates the missing ancestors, durably, as `up` does.
- **Test:** `tests/bugs/fixed/import_needs_parent_directory.py`.
- **Cost:** none.
