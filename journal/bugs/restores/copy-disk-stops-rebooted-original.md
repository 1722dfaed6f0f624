# A copy's disk stops its original after a reboot

- **Found by:** The tester of gaps, in a review of `99c7249`.
- **Symptom:** With one log disk of a marked copy and no restart records, a cluster that was never restored refused its current disks (L2).
- **Cause:** It is the limit of [a fix that was then undone](marked-copy-disk-stops-original.md): only restart records let two disks outweigh a third with a restore.
- **Fix:** None yet.
- **Test:** `tests/bugs/fixed/copy_disk_stops_rebooted_original.py`.
- **Fixed in 0.5.0** by [incarnations](../../design/incarnations.md). The script is now in `tests/bugs/fixed`.
