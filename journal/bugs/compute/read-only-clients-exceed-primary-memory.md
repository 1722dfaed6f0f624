# Read-only clients get a full primary killed

- **Found by:** the tester of the operator's tools, with each node in a cgroup at its memory rule.
- **Symptom:** With a full cache and 4 million ids, clients that read no reply and reconnected took the process past 1,183 MB. With its sockets it reached 2,136 MB.
- **Cause:** Buffers were charged by length. Their capacity was twice that, and mimalloc keeps a block that shrinks by half, so 223 MB of charges took 590 MB.
  Exact capacities also left partly used pages in many size classes. [Sockets](../operations/anonymous-clients-fill-receive-queues.md) were not counted.
- **Fix:** Capacities are powers of two, and shrink by a factor of four or more. Without the read-write token, spare capacity is charged. An evicted connection closes without waiting for its turn.
- **Test:** `tests/bugs/fixed/read_only_clients_exceed_primary_memory.py`.
- **Cost:** A share closes stalled read-only pipelines sooner: about 400 to 700 fit, where 700 to 850 did before capacity counted.
