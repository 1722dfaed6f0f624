# A restored commit is reported as not committed

- **Found by:** a developer of the log service, from a lead of the tester of restored tails.
- **Promise:** `TOOOLD` settles every attempt with that `SESSION` token as not committed.
- **Symptom:** One log disk was copied just after two commits of a session, and restored to all nodes. The second commit's deposit was in the data, but its resend got `TOOOLD`. A client would then deposit again.
- **Cause:** The port checked `SESSION` before the id, since a restore that lost a token had lost every commit above it. Since [this fix](restore-revives-replaced-tail.md), a restore can refuse a token and keep those commits.
- **Fix:** For a token in such a tail, the port leaves the check to the sequencer, which looks up the id first. The outcome's LSN is in the tail too, so the session still learns of the restore. An outcome above the gap gets `TOOOLD` as before.
- **Cost:** A new commit with such a token takes a round trip to the log before its `TOOOLD`.
- **Tests:** `settles_a_restored_commit_whose_token_is_unconfirmed` and `tests/bugs/manual/restored_commit_gets_tooold.py`.
