# A restore from one disk that has just changed its term refuses old LSNs

- **Found by:** the tester of restored tails.
- **Promise:** A pin keeps its LSN readable, and a restore keeps the LSNs that a disk shows acknowledged.
- **Symptom:** A log disk had saved a new term, but no entry of it, and was restored to all three nodes. A pin from 8 s before the election was still listed, but `AT` got `TOOOLD`, and `export --at` was refused.
  Both worked before [this fix](restore-revives-replaced-tail.md), whose stated cost is the last 2 s.
- **Cause:** `describe_tail` ignores `observed_lsn` if the manifest's term is not that of the last entry, so every LSN since the checkpoint counts as inside the gap.
- **Fix:** The manifest saves `committed_lsn`, through which the disk's own entries are committed and durable. No later term can replace those, so the mark uses it whatever the term.
- **Cost:** One more field in version 4 of the manifest, saved with the others every 2 s.
- **Not covered:** A disk that only 0.3.0 or earlier has written lacks the field, and is judged as before.
- **Tests:** `restore_keeps_the_committed_lsns_of_a_disk_that_has_voted_since`, `restore_refuses_lsns_that_a_disk_has_only_observed` and `tests/bugs/manual/restore_after_vote_refuses_pin.py`.
