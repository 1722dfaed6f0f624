# Packing a lightly loaded replica onto one worker

Where nothing batches, each step costs a replica a wake-up, a receive and a send. Forty replicas on separate machines took 101 us a query at 10,000 queries/s, a third of it in
wake-ups, and 36 us at 35,500. [An earlier run](serving-path.md#moderate-load) with one worker instead of four took 47 us instead of 67, for 0.06 ms more at p50. The goal was half.

| Option | Decision |
|---|---|
| Move idle connections to the first worker | Not built. A multiplexed connection is never idle in a burst, so it could not move back |
| Move connections with their running commands | Not built. Those borrow their loop's state |
| The client library uses fewer connections | Not built. It does not know the node's other clients, and stock clients would gain nothing |
| **Move a whole event loop** | Built. A loop is one future with its own epoll instance, so it moves with everything in it |

A loop joins the first worker while their loads add up to under 70%, one loop at a time. It leaves once that worker has been 95% busy for 4 ms, which bounds what a burst
queues, and then stays away for 2 s. Fetches that are in flight complete on the old thread. A primary never packs, since its first worker runs the sequencer.

On a quiet Zen 3 machine, beside 30,000 commits/s, one run each took 139.5 and 92.7 us a query at 10,000 and 20,000 queries/s before (61f22096), and 116.9 and 80.7 after (2e32f5e7).
That is 13 to 16% with the other changes between them, and **not the half** that was the goal. Those loads exceed 70% of a core, so not every loop was packed.

One pair of runs on a busy machine, at 15,000 queries/s with a cache of 1 GiB, took 110 us a query with packing and 137 without. The first had too much load to pack every loop.
