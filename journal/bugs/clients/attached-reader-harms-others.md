# An attached reader could harm others

- **Found by** a review of the project's caveats.
- **Symptom:** the manual listed three ways: unread replies, a lock on the cache's file, and false usage hints.
- **Cause:** unread replies took the one budget of reads and commits. The lock already had no effect, since `file_lock.rs` decides by a file that readers never get.
- **Fix:** an attached reader has its token's share, and commits have a reserve ([client-port-memory](../../design/client-port-memory.md)). Holders of one token can still refuse each other's large reads. False hints have no fix that gains anything: a hint only makes a frame newer and more frequent, which the same token achieves by reading that page. Ignoring the hints would evict the pages that honest readers hit most.
- **Test:** `tests/bugs/fixed/unread_replies_exhaust_compute_memory.py` covers the shares over TCP, and the tests of `file_lock.rs` the lock.
- **Cost:** none.
