# The wheel reported a commit as a rollback

- **Found by:** The tester of the rules for failed transactions.
- **Symptom:** A `RELEASE` failed a deferred foreign key. The second one committed, the wheel said to repeat the transaction, and the retry paid twice.
- **Cause:** The wheel forgot the savepoints before the first `RELEASE`, and took each end that it had not predicted for a rollback.
- **Fix:** The names last until SQLite's transaction ends, and a `RELEASE` that succeeds and ends it is a commit. So is setting `autocommit`. A script that starts inside a transaction runs one statement at a time, so its own `COMMIT` is known.
- **Test:** `tests/bugs/fixed/committed_release_reports_rollback.py`, and two tests in `python/tests/test_transactions.py`.
- **Cost:** Such a script is split in Python.
