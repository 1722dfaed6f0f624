# `wait_for_lsn` succeeds on a compute that a restore has stopped

- **Found by** [the tester of elections](../../leads/tester-elections.md), as a lead.
- **Promise:** Once a restore has dropped a record that an embedded compute has seen, every call fails with `Diverged` (`docs/embedding.md`).
- **Symptom:** `cache().wait_for_lsn` returned `Ok` for a lost LSN, and `Timeout` for a higher one. Reads failed as promised.
- **Cause:** It compared only the visible LSN, and did not check the cache's `DivergenceLatch`.
- **Fix:** It checks the latch before and after its wait. A call that is waiting at the divergence still ends at its deadline, now with `Diverged`.
- **Cost:** Two atomic loads a call.
- **Test:** `wait_for_lsn_fails_after_a_divergence` in `porthold-cache`.
