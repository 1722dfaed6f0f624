# An open commit never settled after a restore

The clients' tester found it: with its `SINCE` in the gap, 100 of 100 resends of an open commit gave `Unknown`.

**Cause.** Once an attempt was open, the Rust client turned every refusal into `Unknown`.

**Fix.** `TooOld` is final. The sequencer gives it only after it has looked up the id and confirmed its epoch. A failed page fetch could
give it too, on a deposed primary whose successor has the commit, so that case is now `LOADING`. `Invalid` stays open, since a proxy
or a node's refusal can cause it.

**Changed test.** `reports_a_plain_failure_only_if_no_attempt_can_have_committed` required `Unknown` for `TOOOLD`. That case moved to
`an_lsn_in_the_gap_of_a_restore_settles_an_open_commit`, with the final result.

**Test.** That one, and `tests/bugs/manual/open_commit_never_settles_after_restore.py`.

**Cost.** None.
