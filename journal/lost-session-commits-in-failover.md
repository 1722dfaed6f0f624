# A failover lets a lost session commit

- **Found by:** the requests' tester, in a record of Rust sessions across restores.
- **Promise:** If a restore has lost commits that a session saw, its commits fail with `TooOld`. Only one that was already open is settled.
- **Symptom:** A new commit of such a session was first sent after the restore, to a paused primary. The same call returned `Ok` from the successor, and the commit was applied to the restored data.
- **Cause:** An unanswered attempt sets `may_have_committed`. After the successor's `TOOOLD`, `commit_until` resends without `SESSION`, which runs the commit, although every earlier attempt carried the lost token.
- **Test:** `tests/bugs/open/lost_session_commits_in_failover.py`.
