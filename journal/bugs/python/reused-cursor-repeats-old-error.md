# A reused cursor repeated an old error

- **Found by:** The tester of the rules for failed transactions.
- **Symptom:** On Python 3.12 and later, after its second `IntegrityError`, a cursor reported every insert as a duplicate and ran none.
- **Cause:** The wheel ends a statement by executing an empty one, for which those versions can raise the connection's previous result code.
- **Fix:** That call ignores a `DatabaseError`, which follows the reset. A `ProgrammingError` still reaches the caller.
- **Test:** `tests/bugs/fixed/reused_cursor_repeats_old_error.py`.
- **Cost:** None.
