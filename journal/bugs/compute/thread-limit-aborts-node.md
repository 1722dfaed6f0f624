# A limit on threads aborted every kind of node

- **Found by:** a tester of resource limits.
- **Symptom:** Under `RLIMIT_NPROC` or `pids.max`, a node aborted at its next blocking call: a TLS handshake, an SSD write or its shutdown.
- **Cause:** Tokio's `spawn_blocking` panics if its pool is empty and no thread can start. Only the main runtime kept a thread. A page node also panicked if it could not start its ingest thread, and a log node failed for good.
- **Fix:** Every runtime keeps a blocking thread, and the log's and the page node's later threads are retried. See [the design](../../design/threads-and-hosts.md).
- **Test:** `thread_limit_aborts_node` and `thread_limit_aborts_start`.
- **Cost:** About two more idle threads for each worker, and one wake-up of each worker's pool every 2 s.
