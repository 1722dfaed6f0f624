# A waiting `MIN` read gets `TOOOLD` without a restore

- **Found by:** the requests' tester, by reading.
- **Promise:** `MIN` gives `TOOOLD` only if a restore has dropped commits that the session saw.
- **Symptom:** A `MIN` read with a `TIMEOUT` above `retention` waited through an outage of the page nodes and a pause of its replica, and got `TOOOLD`. A client that follows the manual then reports a loss and resets its token, so its next read can go backwards.
- **Cause:** The read keeps the LSN that it chose first, and the horizon passes that during the fetch. Only a commit's reads start again at a newer LSN.
- **Test:** `tests/bugs/open/waiting_min_read_gets_tooold.py`.
