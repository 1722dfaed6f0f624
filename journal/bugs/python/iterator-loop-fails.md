# A loop over `iterator()` failed or read old rows

- **Found by:** The Django tester.
- **Symptom:** With over 2,000 rows, reads in the loop missed commits, and `atomic` got "database is locked".
- **Cause:** The loop's statements shared the cursor's snapshot.
- **Fix:** That of [the failed view](failed-view-freezes-worker.md).
- **Test:** `tests/bugs/fixed/iterator_loop_fails.py`.
- **Cost:** A loop that queries its own connection holds the remaining rows in memory. Any other still streams.
