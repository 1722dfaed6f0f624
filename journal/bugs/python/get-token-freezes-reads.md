# `get_token` froze the next reads

- **Found by:** The Django tester.
- **Symptom:** With `autocommit=False`, a query after `commit(); get_token()` missed later commits.
- **Cause:** `porthold_token()` takes the snapshot of the empty transaction that `commit()` begins.
- **Fix:** In a transaction that has run no statement, `get_token` calls `porthold_wait(0)`, which takes none.
- **Test:** `tests/bugs/fixed/get_token_freezes_reads.py`.
- **Cost:** That call waits, as a read does, if the node is down.
