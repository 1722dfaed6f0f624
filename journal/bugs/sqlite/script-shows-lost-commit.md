# A script showed a lost commit

- **Found by:** A search for other cases of [row-count-shows-lost-commit](row-count-shows-lost-commit.md).
- **Symptom:** A script passed a lost row to the application's function and trace callback, ran a progress handler over it, and left it in `last_insert_rowid()`, `changes()` and `total_changes()`.
- **Cause:** Every script on the caller's connection read pending rows, unless the connection had an update hook.
- **Fix:** Only a script whose bytecode calls no code of the application reads them, on a connection with no hook, trace callback or progress handler. If it fails, it restores those three counters.
- **Cost:** A script through a node is compiled once more before it takes the lock, unless its calling statement has verified it.
- **Test:** `tests/bugs/fixed/script_shows_lost_commit.py`.
