# `SESSION` accepted a token past the log's end

- **Found by:** the computes' tester, from a lead of the tester of the fixes.
- **Promise:** A session never moves backwards, and `SESSION` reports a token that a restore has dropped.
- **Symptom:** A session read 200. After a second restore with a shorter gap, `LATEST` with its `SESSION` token read 100. `MIN` times out there, as the manual says.
- **Cause:** `Compute::check_token` looks only inside the gaps. Nothing compares the token with the confirmed end of the log, as is done for `SINCE`.
- **Test:** `tests/bugs/open/session_past_log_end_is_accepted.py`.
