# `get_token` fails under an unfinished cursor

- **Found by** a developer who ran the wheel's tests under stress. `test_clients_read_their_payments_on_the_other_replica` failed 30 of 32 runs, and 3 of 3 without stress. No release had the bug.
- **Symptom:** `get_token` raised `interrupted` if a commit had followed the start of an unfinished cursor. Django's engine calls it after each query,
  before it fetches the rows, so a read beside other clients' writes got HTTP 500.
- **Cause:** the wheel refuses a statement that an unfinished cursor keeps on an outdated snapshot. Any statement under a cursor set `has_inherited_lock`,
  and that stayed set for the nested read with which `porthold_token` releases a leaked lock.
- **Fix:** under a cursor, only `BEGIN` and `SAVEPOINT` set the flag, for their transaction's first read. Any other statement is checked alone.
- **Test:** `test_token_covers_an_unfinished_cursor_after_a_later_commit` in `python/tests/test_connect.py`.
- **Cost:** not measured. A statement under a cursor has its first keyword parsed.
