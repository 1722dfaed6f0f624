# A timeout of 0 failed every request

- **Found by:** a tester of the clients.
- **Symptom:** `porthold_set_timeout(reader, 0)` succeeded, and each later request timed out.
- **Cause:** Only `porthold_options` took 0 for the default.
- **Fix:** Both use one conversion.
- **Test:** `zero_timeout_fails_requests`.
- **Cost:** None.
