# `porthold_wait` refused a token from JavaScript

- **Found by:** The project's journal.
- **Symptom:** `porthold_wait(8384.0)` failed.
- **Cause:** Only SQLite's integer type was accepted.
- **Fix:** An integral float below 2^53 is accepted.
- **Test:** `wait_accepts_a_token_as_an_exact_float`.
- **Cost:** Not measured.
