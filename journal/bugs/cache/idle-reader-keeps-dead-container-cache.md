# An idle reader kept a dead container's cache

- **Found by:** a tester of the clients.
- **Symptom:** After the node's container was replaced, the machine held two caches.
- **Cause:** The reader's mapping kept the old `/dev/shm` allocated, which the new container cannot reach.
- **Fix:** If the cache is outside the reader's own `/dev/shm`, one thread unmaps the frames after the node's exit. See [the design](../../design/threads-and-hosts.md). A forked child has no such thread, so it unmaps them at once.
- **Test:** `idle_reader_keeps_dead_container_cache`, which now checks before the restart that the reader maps the cache, and `idle_child_keeps_dead_container_cache`.
- **Cost:** In that case only, the C library starts a thread, which wakes ten times a second, and a child's first read needs a handshake.
