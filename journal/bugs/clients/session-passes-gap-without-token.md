# A session that followed the examples passed a restore's gap

- **Symptom:** A session read 1,000. After a restore, it made one payment and read 99 instead of getting `TOOOLD`.
- **Cause:** The payment examples sent no `SESSION`, and P3 did not ask for it. The commit's LSN is above the gap, and became the session's token.
- **Why the server cannot fix it:** A commit without `SESSION` is the same request as that of a new session.
- **Fix:** Both payment examples send the token, and so does the benchmark's RESP load with commits and `LATEST` reads. The Rust client already did.
  The dashboard examples raise their token only with `MIN`, which checks it. SQLite has no request to attach a token to, and `porthold_wait` makes the check.
- **Test:** `test_session_that_saw_lost_commits_never_reads_an_older_balance` in `tests/clients` runs all four examples across a real restore.
