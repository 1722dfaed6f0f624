# A stuck SSD delayed 1,024 reads

- **Found by:** A tester, by reading.
- **Symptom:** Each of the next 1,024 misses waited for its timeout of 25 ms, however far apart they were.
- **Cause:** The read window shrank only when a slow read finished.
- **Fix:** No read starts while others are in progress and none has finished for 10 ms.
- **Test:** `stuck_disk_delays_only_the_reads_of_its_first_10_ms` in `porthold-ssd`.
- **Cost:** A reading of the clock for each miss on a page of the tier.
