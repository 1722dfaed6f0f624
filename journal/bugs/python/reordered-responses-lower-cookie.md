# A late response lowered the token

- **Found by:** The Django tester.
- **Symptom:** A client saw 50, and then 75 on a lagging replica.
- **Cause:** The cookies had fixed names, so the last response won.
- **Fix:** The token is in the cookie's name. A request deletes the lower cookies that it carried.
- **Test:** `tests/bugs/fixed/reordered_responses_lower_cookie.py`.
- **Cost:** Parallel requests leave about 45 bytes each until the next request. The cookies of 0.5.0 are ignored.
