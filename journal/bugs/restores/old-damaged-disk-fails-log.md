# A damaged disk that 0.3.0 wrote fails the running log

- **Found by:** The tester of snapshots, from a note of the log service's developer.
- **Symptom:** A log disk was rebuilt under `c5f2325`, in a restore that was then abandoned. After the upgrade and a restore with lower LSNs, it rejoined with a damaged segment.
  A current node failed with "the log has lost committed records", and a commit got `UNKNOWN` (L2). That repeated in three runs. The same disk without the damage is refused.
- **Cause:** `has_abandoned_restore` in `identity.rs` [discounts an observation](damaged-restore-disk-fails-log.md) only if the manifest names another restore. A manifest from before version 5 names none.
- **Open.** 4c8c7c7d discounted such a disk if the running log's last gap had a `confirmed_lsn`. Its test passed 20 times, and then a current node failed once in CI. The cause of that was not found, and the change was undone.
- **Test:** `damaged_disk_with_a_version_4_manifest_stays_out_of_the_running_log`, which is expected to fail, and `tests/bugs/manual/old_damaged_disk_fails_log.py`, which needs the old build.
