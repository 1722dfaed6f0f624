# A signal left the wheel's own transaction open

- **Found by:** The Django tester.
- **Symptom:** After a signal handler raised in `create()`, later inserts returned keys and were lost.
- **Cause:** The wheel ran its `BEGIN` for `RETURNING` outside the `try`, and its `finally` could be interrupted too.
- **Fix:** A flag is set before that `BEGIN`, and each call first rolls back what it marks. Django's `BEGIN IMMEDIATE` is rolled back if an exception follows it.
- **Test:** `tests/bugs/fixed/signal_leaves_hidden_transaction.py`.
- **Cost:** Nothing measurable by itself.
