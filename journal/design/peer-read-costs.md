# Where a peer read's time goes

## The problem

With [peer reads](peer-reads.md), `scattered-steps` had a p99 of 23 to 51 ms against a goal of 10, although almost no query fetched.
The guess was that a peer read crosses threads and runtimes, and that removing those hand-offs would fix it.

## The guess was wrong

A peer read is already issued and completed on the worker that has the query, and served on the worker that has the owner's socket.
`experiments/fleet_profile.py` on an idle 32-vCPU AMD EPYC machine, at commit d2673764, one run each:

| Scenario | Worker threads | On a CPU | Waiting for one | Sleeps a second | Query p50, p99, ms | CPU a query, us | Fetches a query |
|---|---|---|---|---|---|---|---|
| `scattered-steps`, 16,000 queries/s | 16 | 12.8 | 1.0 | 26,000 | 10.9, 23.2 | 815 | 0.017 |
| `scattered-reports`, 18,000 | 24 | 14.3 | 6.9 | 33,000 | 30, 94 | 808 | 2.5 |
| The same, pinned | 12 | 11.4 | 0.5 | 10,000 | 19.2, 48.8 | 653 | 1.66 |

The threads were 80% and 95% busy, and slept once in five steps. So the time is not in wake-ups, but in queueing for busy threads. The typical query had 8.5 steps of 1.3 ms,
of which 0.25 were the injected delay. A step passed a replica's thread four times, and waited about 0.2 ms each time. The slowest 1% took twice as long, with 12 steps and no fetch.

## A step's CPU time

`perf record --call-graph dwarf` of four replicas with one thread each, at a rate at which little was batched. The machine was shared, so only the shares count.

| Part | Share |
|---|---|
| Sending to peers and to the page service (`sendmsg`), with the loopback's delivery and the receiver's wake-up | 20% |
| Sending to and receiving from clients (io_uring, `send`, `recv`) | 19% |
| Receiving from peers, the page service and the log | 9% |
| `epoll_wait` and the context switch | 10% |
| Parsing, the hit path and starting the miss | 8% |
| Installing the image and answering the waiter | 7% |
| The owner's read and its encoding | 3.5% |
| Replay, at 2,000 commits/s, and the eviction tuner | 6.5% |
| The injected delay's timer, as far as `perf` shows it | 1% |

A step that misses is three TCP sends and three receives on the replicas, and those are about 60% of its 80 to 90 us. The limit of 8 us for a request and its reply
was measured with threads that never sleep and whose caches are warm. Here one send takes about 9 us.

That profile is of a machine whose CPUs never idle. On the idle one, at commit 132fe875, a step costs more the lower the rate:

| `scattered-steps` | Query p50, p99, ms | Cores | Sleeps a second | CPU a step, with replay, us |
|---|---|---|---|---|
| 16,000 queries/s | 9.4, 19.5 | 12.5 | 26,000 | 94 |
| The same with three pinned threads each, which left the load too few cores (not valid) | 8.2, 26.9 | 14.6 | 88,000 | 108 |
| 8,000 queries/s | 6.9, 13.5 | 9.5 | 54,000 | 142 |
| The same with two pinned threads each | 6.0, 11.8 | 9.3 | 67,000 | 140 |
| 16,000 queries/s, routed by the client library | 3.3, 7.2 | 4.7 | 71,000 | 38 |

So below saturation the wake-ups do matter. A C loop that arms a timer for 275 us and waits for it takes 10 us to arm it, 30 us of CPU in all, and wakes 40 us late. `perf` hides most of that, since its own timer is usually the earlier one.
Up to a fifth of a step's CPU time is therefore the injected delay's, which a real network would not cost.

## What stands in the way

Eight replicas with two workers have 112 connections to their peers, and each carries a read every millisecond. To put two reads in a packet, each would wait a millisecond, and a step may take 0.8.
With forty replicas a connection is quieter still. So the packets cannot be shared, and only [sending the step to the owner](affinity.md#the-default-for-a-query-with-no-key) removes two of the three.

| Idea | Why it was not built |
|---|---|
| Not caching a copy until its second miss | Installing is under 4% of the profile, and a page that is read twice would cost two peer reads |
| One timer descriptor for all of a worker's injected delays | The thread sleeps during almost every delay, so it would be armed as often |
| Suppressing the acknowledgement of a reply | A test showed that the kernel sends one only after two replies in a row |
| Unix sockets between replicas of one machine | It would speed up only the benchmark |
| A cheaper replay | At 20,000 commits/s it took 0.10 cores, or 5 us a commit: 31% applying, 23% the transport and 13% wake-ups. No part is large |

## What was changed

**One timer for a worker's links.** Each read armed a Tokio timer of 5 ms. Tokio 1.55 writes to its event descriptor whenever a new timer is the earliest, even from the runtime's own thread,
which costs a system call and an empty `epoll_wait`. The links now share one timer, which is armed about 200 times a second. Its gain was not measured by itself.

**The injected delay counted one wait twice.** The owner read a frame, and then held it for 300 us, so a read waited for a busy thread before the delay and again after it. Behind a real network it waits once.
A frame now has its sender's clock. The owner takes the fastest frame so far to have been read as it arrived, and starts each delay at the frame's estimated arrival. This corrects the benchmark, and is no gain of the product.

## Polling

A worker that receives over 4,000 frames a second from its peers polls for 600 us after each, and offers its core to other threads meanwhile. It stops for up to a second once those threads keep the core.
That removes the sleeps and the wake-ups that senders pay for, and uses the rest of each worker's core. `scattered-steps` with random replicas, one valid run each on an idle machine:

| Queries/s | Polling | Query p50, p99, ms | Cores | Sleeps a second | Median injected delay, us |
|---|---|---|---|---|---|
| 16,000 | No, at 132fe875 | 9.4, 19.5 | 12.5 | 26,000 | 400 |
| | Yes | 5.3, 12.2 | 15.5 | 9,000 | 280 |
| 8,000 | No | 6.7, 13.2 | 9.6 | 54,000 | 360 |
| | Yes | 4.4, 10.6 | 14.7 | 32,000 | 280 |
| 5,300 | Yes | 4.7, 10.6 | 12.1 | 31,000 | 280 |

**A part of the gain is the benchmark's.** A polling thread delivers the injected delay on time, which is 0.6 to 0.9 ms of the median's 2.3 to 4.1. It is on (bd59fd19), since it takes only idle cores. It is off under a CPU quota, where it would spend time that is not idle. That cost was not measured.

The goal of 10 ms is still missed. A step now takes 0.52 ms, so twelve take 6.3, and at the lower rates 3 to 6% of the queries also make a fetch of up to 5 ms, because the working set drifts.

## One poller for each thread, and one worker for each replica

These runs were on a 32-vCPU Intel Xeon that ran nothing else, with LTO and at most 0.01 cores stolen. Each is a single run. Variants that share a table rotated every 3 s within one run
([the patch](../../experiments/prototypes/peer-polling-knobs.diff)), so a cell has the p99 of each of two to five seconds.

### Where the time went (c2db3aff)

| Scenario | Query p50; p99, ms | Limit of the p99 | Replicas' threads: running; waiting for a CPU | Where | Why the last were last |
|---|---|---|---|---|---|
| `scattered-steps`, 16 workers | 3.7; 9.2 | 7 ms | 15.0; 0.9 cores | Sending 11%, receiving 4%. Most of the rest polls: each of 14 connections polled for itself | Twelve steps. In the seconds without `perf`, p99 was mostly 7.3 to 8.3 |
| `scattered-reports`, 24 workers | 7.4; 25.8 | 7 ms | 17.4; 4.5 cores, and 83,000 sleeps a second | The same, but a slow yield kept stopping a whole process from polling | Waits for a CPU: the load threads were 1.5 ms late at p99 |

With no polling, a step costs a replica about 70 us, with replay and the reports. With it, about 45 us is work. **A third of that cost is sleeping, waking and the injected delay's timer,** and the rest is flat:
system calls are a third of it, and no function of ours has 2%.

### Options

`scattered-reports`, with one task that polls for all of a worker's connections:

| Workers a replica | Variant | p50, ms | p99, ms | Replicas: running; waiting, cores |
|---|---|---|---|---|
| 2 | No polling | 8.8 to 10.9 | 31, 22 | 13.1; 5.8 |
| 2 | No polling, time slices of 100 us | 10.0 to 11.9 | 35, 27 | 12.8; 6.2 |
| 2 | Polling with the write lock's penalty | 6.0 | 18, 23 | 17.1; 4.5 |
| 2 | Polling with no penalty | 4.6 | 14, 14 | 18.9; 5.0 |
| 2 | The same, time slices of 100 us | 5.2 to 5.9 | 18, 16 | 19.0; 4.9 |
| 1 | No polling | 6.8 to 8.4 | 28, 41, 18, 28 | 10.7; 0.3 |
| 1 | Polling | 3.9 to 4.0 | 10.2, 9.6, 11.1, 10.3 | At most 12; 0.2 |

Another run, with one polling worker. The first two seconds of its first two rows still had the warm-up's fetches:

| Variant | p50, ms | p99, ms | Load threads, cores |
|---|---|---|---|
| As above | 3.7 to 4.7 | 15.3, 18.9, 14.0, 9.5 | 3.1 |
| The client library polls too | 3.0 to 3.7 | 9.5, 13.2, 7.7, 8.0 | 3.9 |
| No pass through the run queue before a time slice | 3.5 to 4.2 | 11.8, 10.0, 8.3, 22.4 | 3.1 |
| The worker never yields | 3.9 to 4.1 | 9.9, 10.9, 10.8, 10.9 | Not sampled |

Whole runs, with both kinds of polling:

| Workload | p99 with one worker, ms | With two |
|---|---|---|
| `scattered-reports` | 9.7 | 13.6 |
| Its steps and reports at 17,000 queries/s on ten replicas, less skewed | 18.6; 15.4 with `perf` | 16.6 |
| `scattered-steps` on ten replicas, over 115,000 pages | 5.7 | 9.1 |

- **Polling stays,** since it halves the latency for 1.3 more cores of twelve. It is now one task, which yields only in an iteration with no work, and whose penalty is its thread's own and a fifth as large.
  It also releases delayed frames without a timer. That part of the gain is the benchmark's: a real network costs no timer.
- **Replicas that share a host divide half of its CPUs,** with peer reads too. With 20 or more polling threads they switched 160,000 to 470,000 times a second, so two often shared a vCPU, and every other role waited for over half as long as it ran.
  This changes nothing for a replica with a machine or cores of its own. It halves the capacity of each of 9 to 12 replicas on 32 shared CPUs.
- **The client library polls** while several replicas answer over 10,000 reads a second. It takes about 0.6 ms off the median, and uses the rest of the thread's core: 216 us a query instead of 156, and 480 instead of 284 in `replacement`.
  On loopback it also saves the replica the wake-up, which a real network would not charge to it.
- **One pass through the run queue after a short time slice.** Its gain by itself is within the noise.
- [Copies age faster](peer-reads.md#eviction).

**A wrong guess.** I expected short time slices to help most, since threads waited for a CPU while vCPUs were idle. They made every variant worse.

### Result

| Workload | Build | Query p50; p99, ms |
|---|---|---|
| `scattered-steps` | The patch, over its three variants with polling | 3.1; 7.3 |
| `scattered-reports` | 54ea2780; with the last two changes | 3.4; 9.7 and 3.2; 9.4 |
| The same with the seed 31337 and more skew | With all changes | 2.8; 7.7 |
| `replacement`, cut from 85 s to 38 | 54ea2780 | 3.0; 9.5 |
| The same with the seed 909 | With all changes | 3.1; **10.5** |
| `payments` through `client` at 220,000 queries/s, for 6 s | c2db3aff; with all changes | 0.8; 6.5 and 0.9; 6.7, both at 17 us a query |

The builds with all changes also had main's cheaper replay. In the last run of `replacement`, the second of the kill had 1,450 of the 2,500 queries over 10 ms, and the rolling restart 550. After the kill, fetches were back at 200 a second
within 3 s and p99 was about 7 ms, against up to 1,490 fetches and 9 ms with the old eviction. The full scenario has 47 more such seconds, and was not run.

### What stands in the way

One worker of `scattered-reports` works for about 60% of the time, and at 75% the p99 is 15 ms or more. In about one second of fifteen, one replica is saturated for about 250 ms, with no slow yield, and that second's p99 is 17 to 33 ms.
Whether reports or the host cause that was not found. Two ideas were not built for lack of time:

| Idea | Expected gain |
|---|---|
| A copy's first miss asks only for the bytes that the read needs, and caches nothing | About a fifth of a step's work by the profile, and nearly all of 1.3 GB/s between replicas. It changes a message |
| Peer connections follow [packing](packing.md), so that a second worker polls only once the first is full | One worker's latency with two workers' capacity |

io_uring was not tried. It would save only the entry to the kernel, and most of a send's 5 us is TCP.
