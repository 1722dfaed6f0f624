# An interrupted creation did not start

- **Found by** the audit in `destructive-commands.md`.
- **Cause:** the temporary file of a log node's first manifest counted as data, so `up` withheld `--create` and `node --create` refused the directory.
- **Fix:** that file does not count. A new directory and its new ancestors are also synced.
- **Test:** `tests/bugs/fixed/interrupted_creation_does_not_start.py`.
- **Cost:** none. The test builds the state that a power loss leaves, and cuts no power.
