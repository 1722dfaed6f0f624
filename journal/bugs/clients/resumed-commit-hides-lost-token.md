# A resumed commit raised a lost token over a restore's gap

- **Found by:** a review of the design, and then a script.
- **Symptom:** A C session read 1,000. After a restore, it settled a payment with `porthold_resume_commit`, and then read 100 with no `TOO_OLD`.
- **Cause:** After `TOOOLD`, the commit was resent with its earlier token, and that attempt's LSN advanced the session. The Rust client had its own copy of the rule, which was right.
- **Fix:** Both now drive `CommitCall`, which alone chooses an attempt's token and advances the session. `PackedPosition::accepts_lsn` is their one check of a snapshot against the token.
- **Test:** `resumed_commit_hides_lost_token`, and the table in `session_cases`.
- **Cost:** None.
