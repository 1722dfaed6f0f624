# Two kinds of Django read were outside the session

- **Found by:** The tester of the rules for failed transactions.
- **Symptom:** A client read 75, and then 100 on a lagging replica, through `connection.connection` or in a task that an earlier request had started.
- **Cause:** Only Django's cursor joined the session. A task keeps its request's context, so it counted as part of that request for ever.
- **Fix:** The connection joins the session, in the method that every call passes through. A context whose request has finished is outside any request. A streaming request finishes as its response closes. The tasks of a request in progress had [a later fix](django-background-reads-outside-session.md).
- **Test:** `tests/bugs/fixed/django_reads_outside_session.py`.
- **Cost:** Such a task waits for the tokens of all requests in progress, as a pool's thread does.
