# A page copy of another history merges its runs

- **Found by** the tester of earlier leads. The copy became `failed`, but had first replaced its runs with a merged one. No loss was seen.
- **Cause:** `supervise` starts `maintain_store` without waiting for `verify_history`.
- **Test:** `tests/bugs/manual/diverged_copy_merges_its_runs.py`.
