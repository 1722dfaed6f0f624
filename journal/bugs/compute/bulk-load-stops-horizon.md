# A bulk load stopped the horizon and the expiry of pins

- **Found by:** A tester.
- **Symptom:** With 64 MiB of appends in flight, the horizon did not move in 40 s, an expired pin stayed, and 8 MiB of data took 959 MiB on each page node.
- **Cause:** The primary appended no retention record while its queue was full.
- **Fix:** A full queue takes up to 32 retention records. They still wait behind the queued commits: in the script, the pin was removed 2.7 s late, the horizon was 8 s old, and the disk had 385 MiB.
- **What remains:** That delay is the queue's own. A record's LSN is fixed when it is sequenced, so none can overtake another, and a pin's stated expiry is its earliest.
- **Test:** `full_append_queue_does_not_stop_the_horizon_or_pin_changes` in `porthold-compute`, and `tests/bugs/manual/bulk_load_stops_horizon.py`.
  `pin_expires_on_time_during_a_bulk_load` shows the delay, and is expected to fail.
- **Cost:** The queue can exceed its limit by about 1 MiB.
