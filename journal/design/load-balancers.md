# A pool behind a load balancer follows a failover

**Problem.** HAProxy routes new connections by `/primary`. After `promote`, the old primary kept its connections, and a redis-py
pool got `READONLY` for the whole 40 s of the test (`pool_stays_on_old_primary`). Stock pools drop a connection only when it breaks.

| Option | Why not |
|---|---|
| Document `on-marked-down shutdown-sessions` | Other load balancers lack it. The example has it anyway, because a paused or lost primary cannot close anything |
| Close every connection at the demotion | It interrupts readers, and misses connections that the load balancer opens before its next check |
| Close after every `READONLY` | The protocol says that a connection stays usable, and a client may try a commit on its replica to find the primary |
| Forward the commit to the primary | The pool would never move, so every commit pays a second hop. Pipelined commits would lose their order |

**Chosen.** An untagged `READONLY` closes the connection if it has committed before: that is a former primary's client. A connection that
never committed is closed if it is still refused 5 s after its first `READONLY`. That covers the connections that were idle, or opened
before the load balancer noticed, even on a node that has restarted since. The close waits until every received request is answered.
None of the options was timed.

## io_uring

A seccomp filter cannot be inspected, and systemd's default action ends the process. So a node under any filter creates no ring, as
the page service already did, and `io_uring = false` covers other reasons. A filter that allows io_uring loses its gain
([port-batches.md](port-batches.md)). An event loop creates its ring at the first batch that has a plain socket, so never with TLS.
