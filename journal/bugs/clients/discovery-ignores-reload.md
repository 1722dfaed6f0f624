# `/cluster` ignored `SIGHUP`

- **Found by** the tester who reviewed the code: SQLite could not open after page nodes moved.
- **Cause:** the admin port kept the nodes that it started with.
- **Fix:** a reload replaces them, for `CLUSTER.NODES` too.
- **Test:** `tests/bugs/fixed/discovery_ignores_reload.py`.
- **Cost:** none.
