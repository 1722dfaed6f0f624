# A compute's saved LSN ended a gap inside the lost history

- **Found by:** the computes' tester, while testing tagged `SESSION` requests across three restores.
- **Promise:** A session never moves backwards, and two restores of one copy share LSNs with a probability of about `(a + b) / 2^45`.
- **Symptom:** With default marks, 2 of 7 repeated restores continued within 50 bytes of the lost history. `MIN` with the token of a balance of 300 then read 100.
- **Cause:** `find_pending_gap` takes the maximum of the random end and every observed LSN. If the lost gap was the longer one, and a compute that kept its state reaches the log during recovery, the gap ends at exactly that compute's LSN. The lost history can go further. The random length is not added to an observation.
- **Fix:** A default gap has its whole random length above the highest observation too. A mark with `--above` is still raised only to the observation.
- **Cost:** A repeated restore can use up one more of the 127 default gaps.
- **Test:** `default_gap_has_its_full_length_above_an_observation`, and `tests/bugs/manual/saved_position_ends_gap_in_lost_history.py`.
