# A failover lets a lost session commit

- **Found by:** the requests' tester, in a record of Rust sessions across restores.
- **Promise:** If a restore has lost commits that a session saw, its commits fail with `TooOld`. Only one that was already open is settled.
- **Symptom:** A new commit of such a session was first sent after the restore, to a paused primary. The same call returned `Ok` from the successor, and the commit was applied to the restored data.
- **Cause:** An unanswered attempt sets `may_have_committed`. After the successor's `TOOOLD`, `commit_until` resends without `SESSION`, which runs the commit, although every earlier attempt carried the lost token.
- **Fix:** A `Commit` records the token of each open attempt. An attempt commits above its token, so a restore that loses the token loses the attempt, and `TOOOLD` settles every attempt with that token. The others are resent with their own tokens, and a resumed commit with none. The sequencer now checks the token too, so an attempt that arrived before its compute had replayed the gap cannot run.
- **Changed test:** `settles_an_open_commit_of_a_lost_session_without_raising_its_token` required this bug's resend. It now requires the same result of a resumed commit, and of one whose first attempt had an earlier token or none.
- **Tests:** `an_open_commit_is_too_old_if_every_attempt_had_a_lost_token`, and `tests/bugs/manual/lost_session_commits_in_failover.py`.
- **Cost:** After a restore, one round trip for each distinct token of an open commit.
