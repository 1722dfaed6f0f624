# A restore from one disk that has just changed its term refuses old LSNs

- **Found by:** the tester of restored tails.
- **Promise:** A pin keeps its LSN readable, and a restore keeps the LSNs that a disk shows acknowledged.
- **Symptom:** A log disk had saved a new term, but no entry of it, and was restored to all three nodes. A pin from 8 s before the election was still listed, but `AT` got `TOOOLD`, and `export --at` was refused.
  Both worked before [this fix](restore-revives-replaced-tail.md), whose stated cost is the last 2 s.
- **Cause:** `describe_tail` ignores `observed_lsn` if the manifest's term is not that of the last entry, so every LSN since the checkpoint counts as inside the gap.
- **Open.** A fix to try: save the LSN through which the node's own log is committed, which a later term cannot invalidate.
- **Test:** `tests/bugs/manual/restore_after_vote_refuses_pin.py`.
