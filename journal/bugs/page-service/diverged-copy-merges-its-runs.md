# A page copy of another history merges its runs

- **Found by** the tester of earlier leads. The copy became `failed`, but had first replaced its runs with a merged one. No loss was seen.
- **Cause:** `supervise` started `maintain_store` without waiting for `verify_history`. The scrub could likewise set a run of that history aside.
- **Fix:** merges and the scrub start once the log has confirmed the runs' history, by a status or by records that continue it.
- **Cost:** a node that starts while the log is down does not merge or scrub until it is back. Reads still verify their blocks.
- **Tests:** `a_copy_of_another_history_neither_merges_nor_renames_its_runs`, and `tests/bugs/manual/diverged_copy_merges_its_runs.py`.
