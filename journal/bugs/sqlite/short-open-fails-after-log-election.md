# An open with a short timeout fails after a log election

- **Found by** the tester of leases. The fix of [reconnected-primary-reads-stale.md](../compute/reconnected-primary-reads-stale.md) extended it from a leader's first second to its first two.
- **Symptom:** 1.1 s after an election, a SQLite open with `role=primary&timeout_ms=700` got `UNKNOWN the deadline passed during the promotion`
  in 6 of 6 tries, and in none of 6 before that fix. The last primary had closed seconds earlier.
- **Cause:** A new leader reports a writer as active for 1 s, and as possibly open for 2 s, even one that said that it closed.
  So the successor waits 0.8 s for a lease, and only `takeover=1` adds that to its deadline.
- **Fix:** The Raft state has the last epoch whose writer closed itself, a new field in manifest 4. No leader reports such an embedded writer as active or open.
- **Tests:** `writer_that_closed_itself_is_not_active_after_a_restart`, and `tests/bugs/manual/short_open_fails_after_log_election.py` on real processes.
