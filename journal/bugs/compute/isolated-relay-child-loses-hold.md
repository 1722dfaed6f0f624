# A child that was cut off from the log lost its holds

- **Found by:** A tester.
- **Symptom:** A relay's child that reached no log node stayed ready and answered `OK` to `SNAPSHOT.HOLD`, and the LSN expired.
- **Cause:** Holds went only to the log.
- **Fix:** They also travel with the child's status requests, and each relay holds the LSN in turn. The LSN is a suffix of the request, which 0.5.0 ignores, so it needs no version check.
- **Test:** `each_level_passes_on_the_lowest_hold_once` in `porthold-relay`, and `tests/bugs/manual/isolated_relay_child_loses_hold.py`.
- **Cost:** While a descendant holds a snapshot, a relay sends the log up to five more status requests a second.
