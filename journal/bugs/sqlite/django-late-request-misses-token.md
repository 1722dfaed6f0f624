# A Django request missed the token of a shared task's commit

- **Found by:** a tester of the connectors.
- **Symptom:** Under ASGI, a task committed the write of a request that had arrived after its `BEGIN`. That client's next read missed the write.
- **Cause:** A task's transaction raised only the sessions that were in progress when it began, for as long as the request that started the task was. A cancelled request stayed in progress forever.
- **Fix:** Every transaction outside a request's own thread raises the token that each response of the process carries.
- **Test:** `django_task_commit_misses_later_request` and `django_cancelled_request_hides_task_token`.
- **Cost:** Under ASGI, a response sets a cookie even if its request ran no query.
