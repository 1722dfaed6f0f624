# A search for the primary reset a large commit

The tester of the client's changes found it. With one reachable compute, an upload of over 6.3 s was reset whatever its timeout.

**Cause.** The fix in `large-commit-never-settles.md` extended only the silence limit. The new search queued a request behind the upload, and its
overdue reply broke the connection.

**Fix.** The upload's time extends both limits.

**Test.** `sends_a_large_commit_once_although_no_heartbeat_passes_it` now holds the reply for 8 s.

**Cost.** A dead connection that carries a large commit is replaced later.
