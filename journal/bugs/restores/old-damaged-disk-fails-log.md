# A damaged disk that 0.3.0 wrote fails the running log (partly open)

- **Found by:** The tester of snapshots, from a note of the log service's developer.
- **Symptom:** A log disk was rebuilt under `c5f2325`, in a restore that was then abandoned. After the upgrade and a restore with lower LSNs, it rejoined with a damaged segment.
  A current node failed with "the log has lost committed records", and a commit got `UNKNOWN` (L2). That repeated in three runs. The same disk without the damage is refused.
- **Cause:** `has_abandoned_restore` in `identity.rs` [discounts an observation](damaged-restore-disk-fails-log.md) only if the manifest names another restore. A manifest from before version 5 names none.
- **Fix:** Release 0.4.0 added both the manifest's `restore` and the gap's `confirmed_lsn`. So if the running log's last gap has that field, a disk that names no restore has never run in it,
  and counts as one of another restore. Its node stays `loading` until its directory is deleted.
- **Still open** if the running log has had no restore, or its last was by 0.3.0. A disk of the same history then names none either, and its observation may be the only evidence of lost commits.
- **Tests:** `damaged_disk_with_a_version_4_manifest_stays_out_of_the_running_log`, and `tests/bugs/manual/old_damaged_disk_fails_log.py`, which needs the old build.
  `damaged_disk_with_a_version_4_manifest_stays_out_of_a_log_with_no_restore` is expected to fail.
- **Cost:** None.
