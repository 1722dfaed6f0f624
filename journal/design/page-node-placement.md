# Which worker of a page node serves a connection

At 404,000 queries/s through shared memory, the page nodes used 4.5 of their 8 cores, but their four busiest threads were 93, 92, 88 and 79% busy.
Each worker of a replica connects to both copies of a shard and prefers one. A port assigns connections to its workers in turn, in an order that
a race decides. So both of a node's busy connections were often on one of its two workers.

| Option | Decision |
|---|---|
| The client names a worker in its first frame | Not built. Two computes would name the same one, and the connection is placed before that frame is read |
| Reads go to a queue that all workers share | Not built. Sending the replies is most of a fetch's cost, and that stays with the socket |
| **A busy connection moves to the worker with the fewest requests** | Built. It moves with its queued replies, and only if that narrows the gap by a quarter of the load |

It was not timed by itself. [serving-path-packets.md](serving-path-packets.md) has the runs that include it.
