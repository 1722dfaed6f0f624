# An import loses a commit if the log nodes are of an earlier build

- **Found by** the imports' tester, in the review of `b4a1faa`.
- **Promise:** An import's target has no commit, and an acknowledged commit is never lost.
- **Symptom:** The nodes ran an earlier build of 0.4.0, and a client committed between the import's check and its fence. The import succeeded and overwrote that commit, in 5 of 5 runs.
- **Cause:** Those nodes ignore `expected_end_lsn`, and the protocol version is still 5. `b4a1faa` also removed the `has_outcomes` check after the fence.
- **Open.** A fix to try: restore that check, or raise the protocol version.
- **Test:** `tests/bugs/manual/import_on_older_log_loses_commit.py`, which needs the earlier build.
