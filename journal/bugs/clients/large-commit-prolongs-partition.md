# A large commit prolonged a partition

- **Found by:** a tester of the clients.
- **Symptom:** After a partition of 14 s, a client's small commits failed for over 10 s more.
- **Cause:** The client allows 16 s of silence for each MiB that it uploads, so it kept a connection whose TCP backoff had grown to many seconds.
- **Fix:** That allowance ends once four consecutive retransmissions or window probes have no acknowledgement (`TCP_INFO`). A slow link, a slow proxy and a paused node all acknowledge, so their uploads are kept.
- **Test:** `large_commit_prolongs_partition`. Commits resumed 0.22 to 0.25 s after the repair, in three runs.
- **Cost:** A partition of over 3 s restarts an upload.
