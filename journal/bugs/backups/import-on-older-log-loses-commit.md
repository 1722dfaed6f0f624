# An import loses a commit if the log nodes are of an earlier build

- **Found by** the imports' tester, in the review of `b4a1faa`.
- **Promise:** An import's target has no commit, and an acknowledged commit is never lost.
- **Symptom:** The nodes ran an earlier build of 0.4.0, and a client committed between the import's check and its fence. The import succeeded and overwrote that commit, in 5 of 5 runs.
- **Cause:** Those nodes ignore `expected_end_lsn`, and the protocol version is still 5. `b4a1faa` also removed the `has_outcomes` check after the fence.
- **No release has it.** Those builds were never released, and 0.3.0 has protocol 4, which this command refuses. The script is in `2b7a0b9`.
