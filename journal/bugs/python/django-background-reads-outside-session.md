# Django's tasks, jobs and file bodies read outside the session

- **Found by:** The author and the tester of the session's fixes, by reading. A script then showed four cases.
- **Symptom:** A client saw 75, and then 100 on a lagging replica. The read was in a task of another client's unfinished request, in a job that ran after its response, or in the `read` of a `FileResponse`.
- **Cause:** A task joined only the request that had started it. No token outlived its request, and none of a job reached a later response. Every `FileResponse` counted as a local file.
- **Fix:** Only a WSGI request's own thread joins one session. Any other query joins all requests in progress, and reads at the log's end if its node is behind a finished one. What is read outside any request raises a token that each later response of the process carries. Only a local file or a `BytesIO` is exempt from the streaming rule.
- **Test:** `tests/bugs/fixed/django_background_reads_outside_session.py`.
- **Cost:** Under ASGI, each query waits for the highest token of the requests in progress, so a lagging replica delays clients with no token too, and another client's lost token can fail one query. In a process that queries outside requests, a response with no query can set a cookie.
  In three runs on a busy machine, a read-only query took 35 to 43 us of processor time before. It now takes 38 to 42 us under WSGI or with one ASGI request, and 267 to 312 us with 100 in progress.

A mistake on the way: connections passed the session of a cancelled ASGI request on for ever. They now hold weak references (`test_asgi_query_joins_another_request_and_keeps_no_reference_to_it`).
