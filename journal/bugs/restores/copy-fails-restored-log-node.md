# A running copy fails a log node of its original

- **Found by:** the tester of [the earlier fix](copy-at-log-address-serves-original.md). It is a remainder of that bug.
- **Promise:** A marked copy may reuse the address of one stopped node of its original (`docs/internals/log-service.md`).
- **Symptom:** The original and the copy were each marked once. The original's `log-0` took its address back while the rest of the copy ran.
  - Another log node of the original failed with `the log has lost committed records`, in 8 of 10 runs. With an unrestored original, that happened in 1 of 13.
  - In the other 2 runs the copy did not start. The one with a log showed the same error in the copy.
  - In 2 runs of a variant with few commits, `log-0` failed with `the leader counts entry 13 as stored here, but last_index=9`, or the like.
- **Cause:** By the code, `check_identity` passes while the storage loads, while a mark is pending, and on an unrestored node. The other cluster's observations can then be recorded.
  Separately, `check_sender_term` refuses only a term that is a restore ahead, and Raft messages carry no restore id.
  A recovering node of the copy also counted the original's node as its third, and replaced a start id there.
- **Fix:** A restore is named by its marks, which every node knows before it takes part in Raft, and by its gap's epoch once that is committed. The epoch separates two starts of the same marked disks.
  - Each Raft message carries the sender's restore, which replaces the comparison of terms.
  - A node that does not know its restore yet refuses every client with other addresses. With a pending mark it still records the observation, which can only raise the gap's end.
  - Recovery also ignores an intact peer with other addresses that lacks this log's restore.
- **Cost:** 3 bytes in each Raft message, or 38 after a restore. Behind proxies, a disk from before a restore counts as down, so a full recovery of another node waits until it is deleted.
- **Not covered, by reading:** Two starts of the same marked disks are alike until each node knows that its gap is committed.
- **Tests:** `running_copy_leaves_a_node_of_its_restored_original_unchanged`, `recovering_copy_ignores_a_node_of_its_original`, `two_copies_of_marked_disks_stay_apart`,
  and `tests/bugs/manual/copy_fails_restored_log_node.py`.
