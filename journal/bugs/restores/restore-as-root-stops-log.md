# After a restore by root, no log node started under its service user

- **Found by:** A tester of the operator's tools.
- **Symptom:** `new-incarnation` and `mark-restored` succeeded, and each log node then exited with "Permission denied".
- **Cause:** The mark replaced the manifest with a private file of the caller.
- **Fix:** Both commands give the files the owner of their directory, if they run as root. The first version tried as any user, and failed on group-writable directories (`mark_fails_on_group_owned_directory`).
- **Test:** `tests/bugs/fixed/restore_as_root_stops_log.py`.
- **Cost:** None.
