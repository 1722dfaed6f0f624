# An invalid resend was unknown forever

- **Found by:** a tester of commit handles.
- **Symptom:** `Commit::resume` with an invalid or changed operation gave `Unknown`. A caller that resends until the outcome is known never finished.
- **Cause:** Every refusal of an open commit became `Unknown`, also one that the same request would always get.
- **Fix:** Such a commit gets `Expired`, which callers already treat as open and final. `Invalid` would wrongly say that no attempt committed.
- **Test:** `reports_a_plain_failure_only_if_no_attempt_can_have_committed`, whose expectation for `ERR` changed from `Unknown`.
- **Cost:** The error's kind changes.
