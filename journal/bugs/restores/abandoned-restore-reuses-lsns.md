# Abandoning a restore that had served issued its LSNs again

- **Found by:** A tester of the operator's tools.
- **Symptom:** A session read 1,000 on a restored cluster. The operator put the earlier disks and cluster file back, as the manual said. The session then read 100, with no `TOOOLD`.
- **Cause:** The manual prescribed a rollback that nothing detected. The earlier history continued with no gap above the abandoned one.
- **Fix:** The restart record names the incarnation that last served from its directory, and summaries carry it. Nodes that all restart with a file from before it wait, and name the remedy: another restore, with the newest file. One record is enough, unless the other two match their disks: a tester showed that one machine from a restore drill stopped the log (`reused_machine_stops_log`). The manual gives that procedure.
- **Test:** `tests/bugs/fixed/abandoned_restore_reuses_lsns.py`. It expected the reverted cluster to start. It now accepts the refusal, applies the remedy, and requires the same `TOOOLD`.
- **Cost:** None in a running cluster. Both fields are additions that 0.5.0 ignores.

Adding the gap automatically was rejected: the same files result when old disks and a stale file return by mistake, and the restore's commits would then vanish silently.

If every log node has also lost its restart record, the log disks and the file equal those of a cluster that was never restored. That remains, as `rolled_back_cluster_file_reuses_lsns`.
