# After 1,024 epochs, a damaged run hides another history again

- **Found by:** the tester of [the earlier fix](damaged-run-hides-other-history.md). It is a remainder of that bug.
- **Promise:** A page disk of another history makes the node `failed`, and no file changes.
- **Symptom:** As there, but the copy started after 1,100 opens of a SQLite primary and 64 MiB of commits. It deleted its intact runs of the lost history in 3 of 3 runs.
  Without the 64 MiB, it failed after 1 s and kept them.
- **Cause:** By the code, a new client gets only the last 1,024 epochs, and `contradicts` is false for an older position. So `verify_history` accepts `detached_end`,
  and a flush can precede its next comparison.
- **Fix:** A position that is older than the known epochs is tested against the gaps. It costs nothing.
- **Test:** `tests/bugs/fixed/old_epoch_hides_other_history.py`.
