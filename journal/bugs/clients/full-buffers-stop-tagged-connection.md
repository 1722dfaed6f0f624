# Full buffers stopped a tagged connection

- **Found by** a tester of the clients.
- **Symptom:** a hit behind 100 tagged misses got no reply for 14.5 s, although the buffers were free after 5.6 s.
- **Cause:** the room that waiting commands left for hits was returned at the end of the same turn, and nothing woke a connection once the budget had room.
- **Fix:** that room stays reserved, and the loop retries blocked input every 100 ms. While the buffers are contended, the untagged reads of clients that have closed their side are dropped.
- **Test:** `tests/bugs/fixed/full_buffers_stop_tagged_connection.py`.
- **Cost:** under overload, a client that half-closes behind over 128 KiB of reads can lose their replies.
