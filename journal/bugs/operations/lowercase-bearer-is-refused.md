# The scheme `bearer` is refused

- **Found by:** the tester of the leads.
- **Symptom:** `Authorization: bearer TOKEN` gets 401, and no 401 has `WWW-Authenticate`. RFC 9110 requires both.
- **Cause:** The scheme was compared byte for byte.
- **Fix:** The admin and gRPC ports ignore its case, and the admin port sends the challenge.
- **Test:** `tests/bugs/fixed/lowercase_bearer_is_refused.py`.
- **Cost:** None.
