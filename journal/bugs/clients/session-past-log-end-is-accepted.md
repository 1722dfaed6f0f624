# `SESSION` accepted a token past the log's end

- **Found by:** the computes' tester, from a lead of the tester of the fixes.
- **Promise:** A session never moves backwards, and `SESSION` reports a token that a restore has dropped.
- **Symptom:** A session read 200. After a second restore with a shorter gap, `LATEST` with its `SESSION` token read 100. `MIN` times out there, as the manual says.
- **Cause:** `Compute::check_token` looks only inside the gaps. Nothing compares the token with the confirmed end of the log, as is done for `SINCE`.
- **Fix:** A read whose token is above the visible LSN confirms the log's end, and gets `TOOOLD` if the token is past it. That also covers a replica that has not replayed the gap. Commits had the same bug: the sequencer now compares the token with its end, and confirms its epoch before it refuses.
- **Rejected:** `ERR`, as for `SINCE`. It does not tell a client to start a new session, and leaves an open Rust commit open for ever.
- **Limit:** Once the new history grows past the token, the token is valid again: see `repeated-restore-reuses-lsns.md`.
- **Tests:** `refuses_a_token_past_the_end_of_the_log`, `accepts_a_token_that_is_not_visible_yet`, and `tests/bugs/manual/session_past_log_end_is_accepted.py`.
- **Cost:** A round trip to the log for a `MIN` or `AT` read whose `SESSION` the node has not replayed. The Rust client sends no such read.
