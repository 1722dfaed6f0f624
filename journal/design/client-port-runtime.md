# The client port's I/O model

## Problem

The main job sends a replica 200,000 unpipelined reads a second over 512 connections, on 4 cores that also
fetch and replay. That leaves 20 us of CPU for each read, everything included, and each read is one receive
and one send. An earlier measurement had a Tokio server that does no work at 304,000 requests/s, or 13 us. So
the I/O model had to be settled before the protocol code.

## Options

`experiments/port-runtimes` has a do-nothing server for each model: 64-byte requests, 96-byte replies, 512
connections, 4 server cores and 12 client cores, on loopback in a shared 32-core AMD EPYC VM (load average 6
to 9). Thousands of requests a second, in two sets of three alternating runs of `compare.sh 1 0`:

| Model | Set 1 | Set 2 | CPU for each request at 200,000/s (`compare.sh 1 200000`) | p99 at that rate |
|---|---|---|---|---|
| `tokio-multi`: a task for each connection, work stealing | 256, 242, 272 | 197, 278, 242 | 13.4 to 13.7 us | 554 to 813 us |
| `tokio-grouped`: a task for each core's connections, the runtime's epoll | | 252, 314, 312 | | |
| **`tokio-nested`**: the same, but each task has its own epoll | 394, 402, 392 | 336, 404, 390 | 13.1 to 13.8 us | 246 to 598 us |
| `tokio-per-core`: a current-thread runtime for each core | 379, 401, 395 | 322, 390, 356 | 12.4 to 12.9 us | 92 to 103 us |
| `epoll`: a thread for each core, no runtime | 371, 378, 430 | 348, 402, 364 | 11.6 to 12.4 us | 87 to 98 us |
| `uring`: multishot receive, provided buffers, registered files, batched sends | 384, 390, 403 | 368, 412, 383 | 11.3 to 12.4 us | 95 to 106 us |

What each change gave by itself, by medians of set 2: keeping a core's connections in one task, +29%; giving
that task its own epoll instance, +25% more; dropping Tokio, or moving to io_uring, nothing beyond noise.

## The roofline

`perf` on the `epoll` server: 97% of the time is inside system calls. `send` is 84%, `recv` 13% and
`epoll_wait` 3%. On loopback the sender also runs the receiver's TCP path (51%), and waking the client is 19%.
So the floor is about 10 us a request, or 400,000 requests/s on 4 cores, and it is TCP work, not system call
entry. I expected io_uring to win by 10 to 20%. It removes only the entry cost, which is about 2%. With no gain
to pay for a second driver, and since many container runtimes forbid it, it stays in the experiment.

The VM's default congestion control is BBR, which showed in the profile. Reno on the listener
(`CONGESTION_CONTROL=reno`) gave 9.5, 10.7, 10.3 and 9.9 us against 10.6, 10.8, 10.5 and 10.3: about 4%, within
the noise, and not a reason to override an operator's choice.

## Decision

`tokio-nested`. It equals the dedicated threads at saturation and costs about 1 us more at half load, but it
runs on the process's one runtime. Replay and the fetch streams share its 4 workers, instead of 4 more threads
competing for the same cores under the kernel's millisecond time slices.

- An idle loop sleeps in the runtime, so 40 replicas on one machine do not spin.
- A short read marks the socket as drained, so no read returns `EAGAIN`.
- The receive, reply and page buffers belong to the loop, not to the connection. A hit starts no timer and
  allocates nothing (`tests/allocation.rs`).
- rustls is driven directly, so TLS uses the same loop.
- The first version yielded after 32 socket events. That did not bound the time, because a pipelining
  connection reschedules itself without an event. The loop now yields after 200 us.

## Measurements of the real port

None of these is a result to quote: every run shared the VM with builds and other clusters (load average 21
to 93 on 32 cores). The port's threads sleep when idle and got 1 to 2.4 of their 4 cores, while Valkey's
spinning I/O threads usually kept 3 to 4. `cargo bench --bench valkey` prints the busy cores for this reason.

Thousands of verified 64-byte reads a second, with busy cores, in three alternating 1 s runs. The first two rows
used in-memory services at load average 21 to 44, and the last two a real cluster at 67 to 83. All predate the
200 us time slice.

| Depth | Valkey 9.1 | `MIN` | `LATEST` |
|---|---|---|---|
| 1 | 217 (3.6), 180 (3.7), 219 (3.8) | 149 (1.9), 132 (1.8), 160 (2.1) | 99 (1.7), 94 (2.1), 62 (1.3) |
| 16 | 971 (3.9), 1,028 (3.5), 958 (2.9) | 1,313 (1.7), 1,488 (1.9), 1,970 (2.2) | 415 (1.8), 446 (1.9), 644 (2.0) |
| 1 | 54 (1.9), 104 (3.4), 106 (3.3) | 50 (1.0), 109 (1.8), 66 (1.5) | 31 (0.9), 38 (1.3), 29 (1.2) |
| 16 | 544 (3.4), 637 (3.6), 645 (2.8) | 650 (1.2), 818 (1.5), 795 (1.5) | 286 (1.8), 301 (1.8), 194 (1.0) |

From the first two rows, a `MIN` hit costs 13 us of CPU unpipelined, as the do-nothing server does at that
rate, and 1.1 to 1.3 us pipelined. Valkey costs 17 to 21 and 3 to 4 us, spinning included. `LATEST` costs 17
to 22 and 3.1 to 4.3 us.

Under `porthold bench` at 40,000 queries/s and almost no commits, `perf` put 58% of the replica's time in the
kernel, 28% in its own code and 13% in libc (copies and `malloc`). The port's own hottest functions were about 5%.
Most of the other user-space time was the miss path, so that is where to look next.

What did not work:

- Running the same loops on dedicated threads. With in-memory services it gave 170, 183 and 146 thousand
  unpipelined reads/s on 2.2 to 2.3 cores: the same CPU for each read. Under `porthold bench` at 45,000 queries/s
  both designs were overloaded on the busy VM, and the threads completed more (17,000 and 22,000 against 14,000 and
  12,000) with 2.5 threads waiting for a core. That comparison needs repeating on an idle machine.
- Real-time priority, to escape the noise. In the Valkey comparison the kernel stacked the replica's runnable
  workers on one core (0.9 s of running and 1.8 s of run-queue wait in one sample), which measured the scheduler.
