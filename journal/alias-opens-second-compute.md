# alias_opens_second_compute

- **Found by:** the tester of the SQLite fixes.
- **Symptom:** A reader that opened `127.0.0.1` missed 50 of 50 commits of a primary in its process that had opened `localhost`.
- **Cause:** `is_same_cluster` compared address strings.
- **Fix:** none yet.
- **Test:** `tests/bugs/open/alias_opens_second_compute.py`.
