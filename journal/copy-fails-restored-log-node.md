# A running copy fails a log node of its original

- **Found by:** the tester of [the earlier fix](copy-at-log-address-serves-original.md). It is a remainder of that bug.
- **Promise:** A marked copy may reuse the address of one stopped node of its original (`docs/log-service.md`).
- **Symptom:** The original and the copy were each marked once. The original's `log-0` took its address back while the rest of the copy ran.
  - Another log node of the original failed with `the log has lost committed records`, in 8 of 10 runs. With an unrestored original, that happened in 1 of 13.
  - In the other 2 runs the copy did not start. The one with a log showed the same error in the copy.
  - In 2 runs of a variant with few commits, `log-0` failed with `the leader counts entry 13 as stored here, but last_index=9`, or the like.
- **Cause:** By the code, `check_identity` passes while the storage loads, while a mark is pending, and on an unrestored node. The other cluster's observations can then be recorded.
  Separately, `check_sender_term` refuses only a term that is a restore ahead, and Raft messages carry no restore id.
- **Open.** A fix to try: record no observation of a client with other addresses until the node's identity is final and confirmed, and compare restore ids when a Raft stream opens.
- **Test:** `tests/bugs/manual/copy_fails_restored_log_node.py`. It depends on a race and on the random gaps.
