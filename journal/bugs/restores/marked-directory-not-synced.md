# A power loss after `mark-restored` damages the copied disks

- **Found by:** The tester of the record of requests, as a lead.
- **Symptom:** After a power loss between `mark-restored` and the first start, all three log disks counted as damaged, and the log refused service.
- **Cause:** The command synced the manifest and the last segment, but no other file that the operator had just copied. Only [a start](copied-directory-not-synced.md) did.
- **Fix:** It syncs every file and directory of each disk before it marks any.
- **Cost:** One `fsync` for each file. Not measured.
- **Test:** `tests/bugs/fixed/marked_directory_not_synced.py` finds a sync of each path with `strace`.
