# A cached page lowered the token

- **Found by:** The Django tester.
- **Symptom:** Django's page cache replayed another client's cookie. The client read 75, and then 100.
- **Cause:** That of [the late response](reordered-responses-lower-cookie.md).
- **Fix:** The same. A response that deletes a cookie sets a higher one, or else is private.
- **Test:** `tests/bugs/fixed/cached_page_lowers_cookie.py`.
- **Cost:** None beyond that.
