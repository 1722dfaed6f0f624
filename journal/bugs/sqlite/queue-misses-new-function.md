# A queued script kept a replaced function

- **Found by:** The SQLite tester.
- **Symptom:** A script stored the built-in `date`'s value after the connection had defined its own.
- **Cause:** Overriding a variadic built-in expires no statement, so the verification stayed cached.
- **Fix:** A script that calls any function is verified on every call.
- **Test:** `follows_a_function_that_overrides_a_variadic_built_in_later`.
- **Cost:** One compilation on the caller's thread for each such call. Not measured.
