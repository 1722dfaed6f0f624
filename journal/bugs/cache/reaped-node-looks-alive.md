# Readers did not notice a node's out-of-memory kill

- **Found by:** A tester of attached readers.
- **Symptom:** After `SIGKILL` and `process_mrelease`, a reader kept taking snapshots from the dead process's cache, and the compute's balance went from 50 to 25. About one kill in four.
- **Cause:** The robust futex list was on a thread's stack. The kernel frees private memory before that thread exits, and so found no list.
- **Fix:** The list is in the shared control block, in the header's padding, so the layout version is unchanged.
- **Cost:** None. Readers can see one address of the node's mapping.
- **Test:** `tests/bugs/fixed/reaped_node_looks_alive.py`.
