# A replaced collation showed a lost commit

- **Found by:** A tester of the fix of [script-shows-lost-commit](script-shows-lost-commit.md).
- **Symptom:** A script through a node passed the rows of a lost commit to the application's replacement of `NOCASE`. An authorizer could also tell that 64 statements had succeeded on such rows, when the 65th compiled.
- **Cause:** Only the comparison with the writer queue's program noticed a replaced built-in collation, and a node's process has no queue.
- **Fix:** Each script's check compares the collations with a scratch connection's. A script reads pending rows only if it was compiled whole before it took the lock.
- **Cost:** A script through a node with such a collation, or with over 64 statements, waits for the pending pages that it reads, as a plain transaction does.
- **Test:** `tests/bugs/fixed/replaced_collation_shows_lost_commit.py`, and `script_shows_lost_commit.py` for the authorizer.

The tester suspected two more callbacks: `sqlite3_autovacuum_pages`, and an application's module named `json_each`. The check through a node noticed neither, and the writer
queue did not call the first. Both now make a script a plain transaction (`runs_the_autovacuum_callback`, `replaced_json_module_is_not_taken_for_the_built_in_one`).
