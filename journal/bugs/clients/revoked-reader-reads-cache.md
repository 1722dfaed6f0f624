# A reader with a revoked token kept reading the cache

- **Found by:** a review of the rotation.
- **Symptom:** After a finished rotation, the library still returned cached pages at any LSN that the caller named.
- **Cause:** Only a new snapshot checked the count of revocations.
- **Fix:** Each read checks it, so the reader must repeat its handshake, and unmaps the cache if that fails. **Open:** a process that does not call the library again still has its mapping. See [the design](../../design/threads-and-hosts.md).
- **Test:** `revoked_reader_reads_cache`, and the open `revoked_process_keeps_mapping`.
- **Cost:** One load in each hit. After a rotation, every reader misses until its next handshake.
