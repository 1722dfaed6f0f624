# Read-only replicas that reach only followers evict each other

- **Found by:** the tester of the ports' memory budgets and of the rotation.
- **Symptom:** With the link to the leader cut, 80 embedded replicas with the read-only token closed each other's connections without end. The memory budgets introduced it.
- **Cause:** A forwarded call was charged 2 MiB, for its window and HTTP/2's queue of requests, so a follower fitted 28.
- **Fix:** Its window is 64 KiB, and at most 4 requests are ahead of the replies. The charge is 160 KiB.
- **Test:** `tests/bugs/fixed/forwarded_readers_evict_each_other.py`.
- **Cost:** None measured. Only status calls, which have short replies, use this path.
