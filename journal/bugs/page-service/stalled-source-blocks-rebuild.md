# A rebuild waited without end for a source whose disk had stalled

- **Found by:** A tester, by reading.
- **Symptom:** A source that had to verify its runs sent heartbeats for as long as one read blocked, so the receiver never tried a third copy.
- **Cause:** The heartbeats came from a timer, and the verification was one call with no timeout.
- **Fix:** Each step of 1 to 4 MiB has 15 s, and an index a second more for each MiB. The transfer then fails.
- **Test:** `the_verification_of_an_export_fails_if_a_read_stalls` in `porthold-pageserver`. It was not shown on real processes.
- **Cost:** A disk that reads under about 270 kB/s cannot be a verified source.
