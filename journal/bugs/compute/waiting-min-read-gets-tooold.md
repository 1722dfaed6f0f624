# A waiting `MIN` read gets `TOOOLD` without a restore

- **Found by:** the requests' tester, by reading.
- **Promise:** `MIN` gives `TOOOLD` only if a restore has dropped commits that the session saw.
- **Symptom:** A `MIN` read with a `TIMEOUT` above `retention` waited through an outage of the page nodes and a pause of its replica, and got `TOOOLD`. A client that follows the manual then reports a loss and resets its token, so its next read can go backwards.
- **Cause:** The read keeps the LSN that it chose first, and the horizon passes that during the fetch. Only a commit's reads start again at a newer LSN.
- **Fix:** A `MIN` or `LATEST` read starts again at the newest LSN, within its timeout. A pipelined read that is repeated at its predecessor's LSN had the same bug, and does so too.
- **Tests:** `only_an_at_read_is_too_old_if_the_horizon_passes_its_miss`, `a_repeated_min_read_is_not_too_old`, and `tests/bugs/manual/waiting_min_read_gets_tooold.py`.
- **Cost:** A second fetch, where the read used to fail.
