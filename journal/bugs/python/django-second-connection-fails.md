# A second connection of a Django wrapper raised `AttributeError`

- **Found by:** The tester of the last fixes. No release had the bug.
- **Symptom:** A query on a result of `get_new_connection` failed once Django had closed its own connection.
- **Cause:** Every connection [joined the session](django-reads-outside-session.md), whose waits and tokens use the wrapper's own connection.
- **Fix:** Only that connection joins the session.
- **Test:** `tests/bugs/fixed/django_second_connection_fails.py`.
- **Cost:** None. A second connection is outside the session, like one from `porthold.connect`.
