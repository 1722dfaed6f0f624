# Django's tasks, jobs and file bodies read outside the session

- **Found by:** The author and the tester of the session's fixes, by reading. A script then showed four cases.
- **Symptom:** A client saw 75, and then 100 on a lagging replica. The read was in a task of another client's unfinished request, in a job that ran after its response, or in the `read` of a `FileResponse`.
- **Cause:** A task joined only the request that had started it. No token outlived its request, and none of a job reached a later response. Every `FileResponse` counted as a local file.
- **Fix:** Only a WSGI request's own thread joins one session. Any other query joins all requests in progress, and reads at the log's end if its node is behind a finished one. What is read outside any request raises a token that each later response of the process carries. Only a local file or a `BytesIO` is exempt from the streaming rule.
- **Test:** `tests/bugs/fixed/django_background_reads_outside_session.py`.
- **Cost:** Under ASGI, each query waits for the highest token of the requests in progress, so a lagging replica delays clients with no token too, and another client's lost token can fail one query. In a process that queries outside requests, a response with no query can set a cookie.
