# A timeout disabled JSON functions

- **Found by:** The Django tester.
- **Symptom:** After one timeout, a worker refused `JSONObject` for good.
- **Cause:** Django probes for JSON in a transaction, takes any error for "unsupported", and caches that.
- **Fix:** The probe uses a database in memory.
- **Test:** `tests/bugs/fixed/timeout_disables_json_functions.py`.
- **Cost:** None.
