# `bench` through shared memory

The main job needed a third interface, with the 512 sessions in processes that attach to the replica. The load threads could
not be reused: they share the sessions' tokens, the clock and the history through one address space, and `chaos` must be
able to kill a reader at any instruction without blinding the checker.

## Design

The options below were weighed by reasoning. Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Who commits | The coordinator's load threads, through the client library | The readers. A killed one would take the record of its open commits with it, and the model needs every commit. A replica's processes do not commit in the brief either |
| Who generates queries | Each reader, from one schedule for its compute | A schedule for each process. With one session each, that is 512 separate queues at a utilization near 0.8, whose p99 is many service times. The other interfaces pool the sessions. Also a dispatcher in the coordinator, which adds a wake-up to each query and hides the generator from the readers' CPU |
| How records arrive | A non-blocking pipe, in frames of 32 KiB. Under `chaos`, before each sleep | A ring in shared memory. It would save about one system call in 250 queries |

The shared schedule is one word: the time of the last query taken. The next gap and query are drawn from a generator seeded with
that time, and a compare-and-swap takes them. So the schedule follows from the seed, whichever process runs what, and a stopped process
delays only the queries that it holds. An idle process holds one future query and sleeps until it is due, so 512 idle processes do not all wake for one query.

The check is that of the other interfaces. A table of atomics holds each session's token, as the checker sees it and as the library tracks it,
and its counts of started and ended commits, so a query still waits for its session's commits and must see them. Another word holds the highest snapshot
that any process got from the compute, so promise P3 is checked across processes.

## Idle processes

With `reader_processes = 512`, the readers used most of a core at 5,000 queries a second. Each woke every 20 ms to look at the clock, and sent a frame every 50 ms, mostly empty.
A stop of the clock can only delay a request, so a process now sleeps until its request is due, and sends a frame only if it has records.

These runs of 5 s had 1,000 commits a second, 1 million pages and a cache of 256 MiB, on 8 cores of a busy machine. Each version alternated three times with the first.

| Version | Readers' cores | Query p50, ms |
|---|---|---|
| Waking every 20 ms | 0.73 to 0.76 | 0.09 to 0.12 |
| One sleep until the request is due | 0.31 to 0.32 | 0.16 to 0.18 |
| A sleep of over 50 ms ends 5 ms early (chosen) | 0.41 to 0.43 | 0.09 to 0.10 |

Linux gives `ppoll` a slack of a thousandth of its timeout, so one sleep of 100 ms ended late, which counted as latency.

## Leaks

A node's restart erases what it has leaked, and `chaos` restarts each every few seconds. So comparing a node before and after the run
would show almost nothing. After the run, each compute instead gets two rounds of 1,000 readers that end with requests in flight, and is compared
across the second. Its connections, waiting misses, shared buffers and pins must also return to 0. Frames that a node pins have no gauge, so they are not checked.

## Deliberate breaks

One 20 s run of `chaos-shared-memory` for each, seed 0, with 1,000 commits and 10,000 queries a second, on a busy machine:

| Break | Result |
|---|---|
| Readers do not validate a frame after copying it | 1 wrong read. One is little margin, and `corrupt-cache` could also cause one at that commit (see below) |
| `MIN` from shared memory ignores the session's token | 1,580 session regressions |
| Readers' timers stop | The run fails: a request has not completed 3 s after its timeout |
| The node keeps one descriptor for each reader | `open_files` grew by 1,000 to 1,035 on each of 4 computes |
| The node keeps 16 KiB for each reader | `private_bytes` grew by 16.3 to 16.6 MB on each |

## What it found

With the first version of hits, a reader died of `SIGBUS` in runs of 90 s with seeds 1 and 2. Both runs had `corrupt-cache`, which can truncate the file of a
dead node, and readers were still allowed to copy from that file.

Since 0a488a20, readers stop when their node dies. The same two runs then had no violation, hang or leak: 5.4 million checked queries, 719 killed and 661 stopped
readers, and 193 faults of nodes, of which 7 were `corrupt-cache`. They used the `dev` profile on a busy machine, with 3,000 commits and 31,500 queries a second.
