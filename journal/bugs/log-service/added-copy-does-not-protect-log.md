# The log was truncated past a page copy that had been added

- **Found by:** A tester who followed "Add a copy of a shard".
- **Symptom:** A shard with one copy got a second. That one was stopped for longer than `log_retention`, and the first then lost its disk. Acknowledged commits were gone, inside the failure budget.
- **Cause:** A log node counted only the page nodes of the file that it had started with, and refused the new copy's reports, even after `SIGHUP`.
- **Fix:** A report names its shard, so a copy counts from its first report, or from a reload. A page node also learns its new peers at a reload, and can rebuild from them.
- **Test:** `tests/bugs/fixed/added_copy_does_not_protect_log.py`, in which the log nodes get no signal. The first version kept the first shard of a name, which a tester showed to lose commits after a corrected mistake (`reassigned_copy_does_not_protect_log`).
- **Cost:** A second copy that is added and then removed keeps the log from being truncated until each log node restarts, as any removed second copy does. 0.5.0 ignores the new field.
