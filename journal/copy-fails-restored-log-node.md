# A copy's leader fails a log node of a restored original

- **Found by:** the tester of [the fix that names this limit](copy-at-log-address-serves-original.md).
- **Promise:** A marked copy may reuse the address of one stopped node of its original (`docs/log-service.md`).
- **Symptom:** The original and the copy were each marked once. When the original's `log-0` had its address back, it failed with `the leader counts entry 13 as stored here, but last_index=9`.
- **Cause:** `check_sender_term` refuses only a term that is a restore ahead. Raft messages carry no restore id.
- **Open.** A fix to try: compare the restore ids when a Raft stream opens.
- **Test:** `tests/bugs/manual/copy_fails_restored_log_node.py`.
