# Django dropped a lost token before any request had checked it

- **Found by:** a tester of the connectors.
- **Symptom:** After a restore and eight pages with no query, a client read an older balance with no `TOOOLD`.
- **Cause:** A background thread added a higher token to each response, and the cookies kept only the highest eight.
- **Fix:** No token is dropped unchecked. A request with eight checks them before it gets another, and the highest then replaces them.
- **Test:** `django_background_tokens_evict_lost_token`. The tester's script expected the error on the first query. It now expects exactly one, by that query.
- **Cost:** Such a request opens a database connection.
