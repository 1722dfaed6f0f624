# The transport of page and log reads

## The problem

Each worker kept a gRPC stream to each page node. At 16 shards a primary had 256 streams, so almost every fetch was a packet of its own
in each direction, and an idle stream sent 42 packets a second. On virtual networks the packet rate is the scarce resource.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Framing | gRPC with batched messages; a second port; plain frames on the same port | Plain frames, chosen by the first byte after TLS. HTTP/2 adds window updates, pings and a task hop for each message, and a second port would change every cluster file |
| Connections | One for each worker; one for each process | `2 * workers / shards`, between 1 and the number of workers. With few shards a fetch stays on its thread. With many, sharing packets is worth the hop |
| When to send | At once; after a fixed delay; after half a round trip | Half a round trip after the previous frame, at most 4 ms. A quiet connection never waits. The round trip includes both event loops, so batches grow with any queue. Under 100 us there is no delay, since the timer costs more than it saves |
| Idle | A heartbeat every 100 ms | One a second, and every 100 ms only while a reply is owed or the client was recently active. Silence counts only while a frame is expected |
| Which copy | The one with the fewest unanswered fetches | The same, but a copy over 1 ms away keeps its turn for 64 fetches |

## Results

One machine, `porthold bench payments --set queries_per_second=30000`, three alternating runs on an idle 32-core AMD EPYC. The new build
(`510d810`) also has fragments and the new scheduler, so only the replica's figure is the transport's alone: fragments are the primary's.

| | 23d1ca3 | 510d810 |
|---|---|---|
| Query p99, ms | 7.57, 7.19, 7.05 | 6.89, 6.51, 6.61 |
| Commit p99, ms | 14.6, 14.0, 13.0 | 12.6, 11.7, 11.9 |
| Replica, cores | 3.64, 3.60, 3.62 | 3.56, 3.50, 3.51 |
| Page nodes, cores | 4.16, 3.74, 3.73 | 3.21, 3.07, 3.11 |
| Primary, cores | 4.17, 4.12, 4.14 | 3.58, 3.50, 3.54 |

So on loopback, with two shards, it gains about 3% of a replica's CPU. The kernel's share is what remains.

On separate machines, the primary's 46,000 fetches a second to 32 page nodes, from the kernel's segment counts over 4 s:

| | Segments in | Segments out | Fetches for each request frame |
|---|---|---|---|
| Fewest unanswered | 8,461 | 8,027 | 8 |
| Turns of 64 | 5,353 | 5,494 | 12 |

The wrong guess was that joining a copy's unsent batch would be enough. Once a frame has left, the other copy has fewer unanswered
fetches and an expired interval, so it gets the next fetch at once, and both connections run at their highest frame rate.

## Not solved

Priority ends at the socket. With every page node's link capped at half of the demand, the primary's small replies queue behind
the replicas' pages inside the network, and 4 to 8% of commits succeed (`separate-machines.md`). The pacer of `log-priorities.md` is the
obvious candidate for replicas' connections.

## The whole round

The same command, alternating, with the slab, relays and streamed appends too. The first pair ran on a host that was short of cores.

| | 23d1ca3 | e6fbf5f |
|---|---|---|
| Query p99, ms | 14.17, 6.97, 7.44 | 12.84, 6.59, 6.56 |
| Commit p99, ms | 32.6, 13.3, 13.3 | 22.3, 11.2, 11.5 |
| Replica, cores | 3.56, 3.55, 3.64 | 3.39, 3.42, 3.44 |
