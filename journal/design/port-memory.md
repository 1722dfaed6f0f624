# The memory that a port holds for its clients

**Problem.** Each limit of the gRPC port was for one connection: 4,096 calls, a window of 64 MiB, 8,192 fetches. Nothing bounded their sum.
With no token, 150 connections ended a node that had 1 GiB. With the read-only token, one connection did.

**Decision.** `porthold_net::MemoryAccount`. Each connection has an account in one of four shares, chosen by its token: unauthenticated,
read-only, read-write, and unlimited. The last is for nodes and for the calls of a writer, whose number the cluster file bounds. They skip all
counting, so the main job pays one atomic load for each charge.

- **Small charges never wait.** A full share closes its largest connection instead. That is max-min fairness: a client with a few requests
  is never the largest. Before authentication the score is bytes times age, because a flood can match a real client's size but not its youth.
- **Large replies wait in turn**, before they are built. Forty computes that start together each need a page set of up to 21 MB, and would
  otherwise close each other. The build runs in a task of its own that keeps the turn, or a client could cancel calls to pile up blocking threads.
- **A subscription holds no large entry.** It reads up to 32 KiB at a time, and less in a crowded share, from memory or from the segment, so a slow link keeps no turn. The frame's checksum
  is computed over the parts, and a corrupt frame fails before the last one. A client uses only whole batches.
- **Fetches are postponed.** A worker returns the job of a session that has 192 KiB of unsent replies. The job keeps its priority and deadline.

## Measuring what HTTP/2 holds

`h2`, hyper and tonic report no memory, and each of these was a way around a charge that covers only payloads:

| Memory | How it is charged |
|---|---|
| A queued reply, after its handler has ended | The charge owns the `Bytes` of the frame |
| A queued refusal, which has only headers | The charge owns the bytes of the `grpc-status` value. It is marked sensitive, or HPACK's table would keep it |
| All input is decoded before any call is reported | The stream waits for its next turn after 256 bytes before authentication, and after 1 KiB with the read-only token |
| Tables of streams and frames, which never shrink | By their peak |
| Request data in the window of 64 MiB | A task moves it to a charged queue as it arrives |
| tonic allocates a message's declared length, and `PacketReader` a packet's, up to 1.5 GiB | The read-only token's messages have at most 4 KiB, in one fragment |
| A queued fragment is a slice of its whole packet | It is copied, for a limited account |

## Floods of small frames

With a plain yield after each turn, 400 connections that sent empty frames to the worker that serves appends cut a serial client from about 750
commits in 5 s to 70 with the read-only token, and 152 with none. Each connection had a turn in every round of the scheduler. Those that
have used up a turn now share one queue, which gives 675 and 683, and a slowest commit of 35 ms. With no budget they were 656 and 812, and the
slowest took 461 ms (one run each).

Framed connections of the read-only token are paced by time instead, in `pacing.rs`: together they get eight slices of 100 us before the worker polls its sockets again.

## The kernel's queues

A peer fills a receive queue without any call by the node, so no charge can precede it. A thread for each port reads `SO_MEMINFO` of every limited socket, and evicts
until the share and its sockets fit a second limit. An eviction resets the socket at once, with `connect(AF_UNSPEC)`. A socket without the read-write token
that closes with queued output stays in its share until that is delivered.

- **A task instead of a thread** lost: the flood delays it and the evicted connections' tasks. A log node's sockets reached 555 MB, against 141 MB with the thread and the reset.
- **Reserving 256 KiB for each connection** would admit only 500 idle readers on a compute. It was not built.
- **A small `SO_RCVBUF` on the listener** also lowers the window scale of writers, which is fixed before the token is known. It was not built.

The main job's cost did not change beyond the noise. At 4,000 queries and 500 commits a second on 3 busy cores, in alternating runs, a replica took 139, 123 and 136 us
a query before, and 131, 135 and 119 after. That load has only the read-write token, and the later build had other changes too.

## Cost

`porthold bench --seed 1 --set queries_per_second=6000 --set commits_per_second=3000`, with the whole cluster on 4 cores of a busy 32-core VM,
without LTO. The builds ran alternately. This is a scaled-down run, and no difference exceeds its noise.

| CPU | Before | After |
|---|---|---|
| Replica, us a query | 98.7, 95.9, 103.1 | 95.3, 97.2, 104.9 |
| Page nodes, us a fetch | 40.7, 39.9, 42.0 | 40.7, 42.6, 42.4 |
| Log nodes, seconds for the run's commits | 10.54, 10.85, 10.31 | 10.96, 10.78, 10.83 |
| Primary, seconds for the same | 5.16, 5.12, 5.39 | 5.20, 5.31, 5.36 |

A client that is not a node is charged. Nine exports of 32,000 pages took the page nodes 0.36 to 0.48 s of CPU before, and 0.40 to 0.47 s after,
which is 7% more on average.

## Options that lost

None of these was built. Each failed on reading the code.

- **A semaphore on the three bulk methods.** It leaves subscriptions, refusals, request bodies and every later method.
- **Closing a connection at its first refused call.** The reset can destroy the refusal, which a client needs in order to report a wrong token.
- **A count of pending connections.** A few hundred would fit the memory, but then a fleet that reconnects evicts itself after 100 ms.
- **Small windows until authentication.** hyper fixes them before the first call, and appends need 16 MiB.
- **A window of running fetches for each session.** Prefetches that wait for spare capacity would fill it, and stop demand reads.

## The test's limit

`unread_replies_exhaust_node_memory.py` compares each node's resident peak (`VmHWM`) with the manual's rule. A first form used the rule as
`RLIMIT_DATA`, which counts address space: an idle log node has 245 MiB of that for 69 MiB of memory, and a compute cannot start. With mimalloc's
default arenas the log nodes passed at 453 of 476 MiB. With arenas of 32 MiB they aborted, at a resident peak of 242 MiB.

## What remains

- Holders of one token can close each other's connections, and queue each other's large replies.
- A client with the read-write token can claim to be a node. That gains it nothing: nodes have no other credential, and the token can already
  overwrite any page or isolate any node ([SECURITY.md](../../SECURITY.md)). No client library makes the claim. The relay, peer-read, membership and write-lock services require that token, and
  are charged only for their connection.
- A page set or an id file of over 1 MiB keeps its turn until a slow client has received it, if the share is half full. So does a subscription's first entry, if it starts inside one.
- The listener's backlog holds up to 4,096 connections with their input. It is outside every share, and no cgroup is charged for it before the accept.
- Bandwidth has no shares.
