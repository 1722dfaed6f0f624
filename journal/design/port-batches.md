# Serving the client port's connections in batches

At 50,000 queries/s over 512 connections, a replica saturated at 78 us a query, and p99 was 21 to 25 ms.

## Where the time went

On Zen 5 at 45,000 queries/s, 74% of the replica's time was in the kernel. No receive returned `EAGAIN`, and almost no timer was armed.
The counts are from one worker over 0.2 s of tracing.

| | Calls a query | Share of the CPU |
|---|---|---|
| Sends to clients | 4.0 | 50%, of which waking the client is 13 points |
| Receives: from clients; of pages | 4.0; 0.4 | 11% |
| `epoll_wait`: the loop's; the runtime's | 1.0; 1.1 | 6% |
| Sends of fetches | 0.2 | 4% |

The four packets each way cannot be avoided. The wake-ups, the system calls' entry and the cache misses can.

## Method

A temporary patch changed the variant every 2 s within one run of `payments`, on a 32-vCPU Zen 3 machine. A cell is the median of
six seconds. A backlog carries over into the next variant, which hides part of a gain. Near saturation a saving appears as a shorter queue, and hardly as CPU time.
The two series ran on different hosts. Two others lost 2 to 6 cores to their hosts, and separated nothing.

| 50,000 queries/s | p50, ms | p99, ms |
|---|---|---|
| Unchanged, twice | 10.5, 11.8 | 22.9, 24.1 |
| The balancer counts queues (kept in the rows below) | 13.0 | 26.2 |
| The next connection's state is prefetched | 12.7 | 25.5 |
| A round is sorted by `SO_INCOMING_CPU` | 6.3 | 18.0 |
| A time slice's replies are sent together, after its executions | 4.9 | 15.4 |
| Sorted, and sent together | 2.5 | 11.0 |

Sorting puts the replies to one client thread side by side, so only the first wakes it. **That helps only clients on the replica's machine.**
I expected almost nothing from sending together, and it gained the most. I assume that the TCP stack's code stays in the CPU cache, but these machines have no counters to show it.

| 49,000 queries/s, with the receives together too | p50, ms | p99, ms | us a query |
|---|---|---|---|
| All of the above, 32 turns to a batch | 2.6 | 11.4 | 79.2 |
| **One io_uring call for the receives, and one for the sends** | 1.8 | 9.4 | 77.4 |
| 12 turns to a batch | 3.4 | 13.1 | 79.5 |
| Not sorted | 5.8 | 15.2 | 79.7 |
| No prefetch | 3.1 | 12.2 | 79.5 |
| The balancer ignores queues | 2.8 | 10.4 | 79.2 |
| Time slices of 600 us, not 200 | 2.7 | 10.6 | 79.4 |

[client-port-runtime.md](client-port-runtime.md) rejected io_uring for gaining 2%. That figure held, but 2% decides p99 at this load. Here it needs no
second driver: no operation waits, and ordinary calls transfer whatever it did not. The balancer's change is within the noise in every series.
It stays because busy shares of 96 and 99% cannot tell two workers apart. Holding fetches for 400 us gained nothing on Zen 5.

## Result (61958b5)

Full-size runs, alternating, with at most 0.19 core stolen:

| | Query p99, ms | Commit p99, ms | us a query |
|---|---|---|---|
| faf9f36 | 22.11, 22.09, 20.64 | 13.8, 12.8, 12.2 | 78.2 to 78.8 |
| 61958b5 | 8.39, 8.49, 8.34 | 8.7, 7.9, 7.7 | 75.7 to 75.8 |

With the page service 2 GiB behind (834a0f7), the one run at 50,000/s lost 2.7 cores to its host and was not valid: p99 was 176 ms, and 8 to 10 ms in each of its last eleven seconds.
At 46,000/s it was 11.57 ms with 0.7 core stolen, and 8.97 ms with 0.2.

Not built: registered descriptors, multishot receives, TLS through the ring, and moving a connection that has running commands. Without the last, a primary must
still keep new connections off its first worker.
