# A lost session passed the gap of a restore

The review of `session-goes-back-after-restore.md` found it: a session read 900, the restore lost that commit, and after one
commit or `at_latest` query the session read 0 with no error.

**Cause.** Only `MIN` sent the token. Every other reply raised it past the gap unchecked.

**Fix.** `PAGE.READ` and `TXN.COMMIT` take `SESSION token`, which the port checks before and after the request. The client sends it
whenever the reply can raise the token. A commit that is open is resent without it, and then leaves the token as it is.

**Rejected.** Checking later, on the next query: a token is one number, and a lost commit between two kept ones leaves no trace in it.
A field in `Transaction` would have broken every program that builds one.

**Tests.** `lost_session_cannot_pass_the_gap_by_a_commit_or_a_newer_read` and
`settles_an_open_commit_of_a_lost_session_without_raising_its_token`.

**Cost.** About 35 bytes in each commit request. The client needs nodes of 0.4.0, as its handshake already does.
