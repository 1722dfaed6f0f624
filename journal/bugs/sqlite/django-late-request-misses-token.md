# A Django request missed the token of a shared task's commit

- **Found by:** a tester of the connectors.
- **Symptom:** Under ASGI, a task committed the write of a request that had arrived after its `BEGIN`. That client's next read missed the write.
- **Cause:** A task's transaction raised only the sessions that were in progress when it began, for as long as the request that started the task was. A cancelled request stayed in progress forever.
- **Fix:** A transaction outside a request's own thread also adds its token to every request in progress when it ends. A cancelled request finishes, also behind synchronous middleware, and the tasks of a streaming request count as outside it.
- **Tried first:** Giving that token to every later response of the process. A second tester showed that pages with no query then collected tokens, and that each error response after a restore set the lost token again.
- **Open:** While the request that started a task stays open, as a long poll does, the task's token reaches no request that begins after its commit (`django_long_poll_hides_task_token`). The first fix covers that, at the cost of a cookie on every response.
- **Test:** `django_sync_middleware_hides_task_token`, `django_open_stream_hides_task_token`, `django_long_poll_collects_cookies`, `django_task_commit_misses_later_request`, `django_cancelled_request_hides_task_token`, `django_asgi_repeats_lost_token` and `django_page_without_query_waits_for_outage`.
- **Cost:** One more pass over the requests in progress for each such transaction. Not measured.
