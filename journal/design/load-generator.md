# The load generator

## The problem

The main job is 230,000 commands a second over 1,024 connections, open loop. The mass restart needs
20,992 connections, above the open-file limit of many machines. The generator must not be what a run
measures, and must show it when it is.

All figures are single runs on a 32-core AMD EPYC virtual machine that other jobs kept busy, on loopback.

## Threads and connections

Each thread has a single-threaded runtime, a share of the sessions and a share of the connections to
every compute. A session's commit and its next query are then on one thread, and no thread wakes
another. Sharding by compute instead would put a cross-thread wake-up on every session that moves.
The price is that a trace with one session uses one thread.

Tokio's timer has 1 ms ticks, so the schedule uses the `timerfd` that delay injection also uses.

A command costs 24 to 28 microseconds of generator CPU (1.89 cores for 70,000 commands/s, and 2.54 for
90,000). In a profile, 73% of that was the kernel, since a loopback `send` also runs the receiver's TCP
stack and wakes it, and 24% was the binary. The first guess of 40,000 commands/s for each thread left
the threads 95% busy; it became 24,000, or 32,000 for a thread with a core of its own. This is not far below a server's cost for a hit, so the main job
takes about six cores of generator. Not tried: busy polling, which would also spare the server its
wake-up calls, and `io_uring`.

## More connections than the open-file limit

| Option | Cost |
|---|---|
| Raise the soft limit | Done, but the hard limit was 20,000 here and is 4,096 or less on many machines |
| Worker processes | The clock, each compute's highest LSN and the highest acknowledged LSN are read on every request, so they would need shared memory and a start-up protocol |
| Threads with their own descriptor tables | One system call. The limit applies to a table, and memory stays shared |

The last was chosen. It calls `close_range` with `CLOSE_RANGE_UNSHARE` on an empty range, and falls back
to `unshare`. It ran 41 x 512 connections under a limit of 20,000, and a test opens 600 under 400.

## The generator amplified an overload

In the first run at 30,000 commits/s the primary fell behind, and its port then counted up to 80,000
commits a second. Two causes fed each other. A connection whose reply was 250 ms overdue was closed,
which left every commit pipelined on it open. And every open commit was resent at once, and again
after each error.

Now a connection that still delivers replies is not closed, each thread resends at most 128 failed
commits at a time, and pipelined commands share one `write`. With these three together the port counted
23,000 to 30,000 commits a second for 25,000 scheduled. They were not measured apart. The primary still
collapsed, so the amplification was not the cause; sampled context switches showed convoys on two of
its locks.

## A session is a scheduling group

The nodes' threads were runnable but got 20% of a core each, while compilers at nice 19 took 59% of the
machine. The supervisor called `setsid`, and Linux's autogroup feature gives each session an equal
share, whatever the nice values inside it. So the whole cluster competed as an equal with the session of
its own load generator. A temporary cluster now gets only a process group. In consecutive runs at
10,000 queries/s, query p50 went from 44 ms to 2.7 ms, but the machine's load was also falling (78 to 56).
