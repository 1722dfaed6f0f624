# A cluster file without an incarnation reached the wrong copy

- **Found by:** The project's own design review, as a limit of the address rules.
- **Symptom:** A process with a file of 0.4.0 committed to the original of its restored copy, if it found that at two log addresses.
- **Cause:** Such a file names no copy, so the log compared addresses.
- **Fix:** The address rules are deleted. A file without the key is refused, with the step that converts it. A log with a marked restore and incarnation 0 stays `loading`, so the wrong step cannot leave two copies serving under one identity. `porthold up` converts a local cluster.
- **Test:** `tests/bugs/fixed/old_two_address_copy_commits_to_original.py`, `restore_without_an_incarnation_waits_until_it_is_converted`, and the `upgrade` tests on the fixtures of versions 1 to 4.
- **Cost:** One line in each old cluster file. A cluster that 0.4.0 or earlier restored stops once.

The first version ignored the field in which a 0.5.0 caller presents its addresses, so such a caller of a copy committed to its upgraded original. A tester showed that with
the released binary (`manual/released_copy_commits_to_upgraded_original.py`). The log now refuses that caller (`refuses_a_released_client_whose_file_has_no_incarnation`), which costs
one more rolling restart. `porthold up` also wrote incarnation 0 for a restored cluster with one lost disk, and now names the remedy instead.

A disk that was saved from such a copy before its conversion still keeps its original `loading` (`old_copy_disk_stops_original`). Counting it as lost was rejected:
the same three disks result when a restored cluster gets two disks from before its restore, and the log would then drop every commit since.
A copy that skips `new-incarnation` is the original byte for byte, so nothing can tell them apart.
