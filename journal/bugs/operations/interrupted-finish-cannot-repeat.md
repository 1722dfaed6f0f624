# An interrupted `finish` could not be repeated

- **Found by** a tester of the operator's tools.
- **Symptom:** the repeat was refused, because the nodes lacked "the previous step's files".
- **Cause:** it compared the nodes with a directory that the first run had begun to change.
- **Fix:** the check is skipped once `accepted.tokens` has been emptied, which only follows a check.
- **Test:** `tests/bugs/fixed/interrupted_finish_cannot_repeat.py`.
- **Cost:** none.
