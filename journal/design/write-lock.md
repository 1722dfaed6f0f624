# The write lock

## Problem

SQLite has one writer at a time. Its lock was in the embedded primary's process and was held until a commit was durable, so only one process
could write, at one commit for each round trip to the log. Any process on any compute's machine should write, at 10,000 commits/s from 64 processes.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where the lock is | In the sequencer, so it ends with the epoch and the overlay. A commit cannot outlive its base, with no check | A `CheckLsn` in each commit: an LSN that is not durable can mean another record after a failover |
| How a holder sees what is not durable | It gets the log's tail as records, and indexes them in `PendingChanges`. The sequencer does no extra work, and a replica's writer also gets the durable records that it has yet to replay | A shared ring: it needs a second path for replicas, and the median tail is only 1 to 4 KB. Folded pages: they cannot be sent ahead and then extended |
| Commits without the lock | They wait in [the inbox](commit-queue.md), and run between holds. `submit` and chains, which cannot wait there, get `Overloaded` | Failing the holder starves it. Letting them through is wrong, since the holder's reads are not known |
| A silent holder | A thread sends heartbeats, and 2 s without one closes the connection. The node counts ticks, so its own pause does not count | The state in `/proc`: it misses a frozen cgroup and another machine. A limit on the hold: it ends long transactions |
| A holder that waits for its own node | It [gives the lock up](../bugs/sqlite/isolated-replica-holds-write-lock.md) after 2 s, and continues if nothing has committed | Failing at once: a lone writer would fail in each stall of the page service |
| A lost reply | The id is the generation, the grant's end LSN and an index. `Resolve` ends that hold and looks the id up, on any later primary | Sending the commit again: its base may be gone |
| A writer on a replica | Its node passes frames unchanged, over one connection, which it closes at a new epoch | A connection for each writer: the admin port has few descriptors |
| A waiter that leaves silently, as SQLite's busy handler does | Its position expires after 50 ms | Giving up the position at each timeout: three more round trips a commit, and no order |

An embedded primary uses the same `LockSession` with no socket. It stores no ids, so a commit in flight at a failover stays `Unknown`.

## Where the time goes

A commit wakes its process twice, for the lock and for the outcome, and wakes the node's driver. `experiments/wakeup_cost.c` measures one wake-up on these
32-vCPU AMD EPYC machines: a send to a sleeping process costs **the sender** 14 to 19 us, and the process runs 46 to 70 us later.
A hand-over with nothing asleep is two sends, two receives and the sequencing, which I estimated at 15 us.

`write_lock_cycle` ran 64 processes with holds of 30 us on a quiet machine, two runs each. "Saturated" adds 40 busy loops.

| Variant | Commits/s | Median hand-over, us | Saturated |
|---|---|---|---|
| Everything sleeps | 5,256, 4,860 | 128, 136 | 1,612, 1,787 |
| The next two waiters get their records early | 5,211, 4,594 | 144 | 1,716, 1,634 |
| Only the node polls | 5,448, 4,933 | 133 | |
| Only those waiters poll | 4,510, 5,604 | 131, 109 | |
| Both poll, with `sched_yield` | 6,698, 5,925 | 85, 76 | 534, 538 |
| The same for one waiter | 5,475, 6,608 | 83 | |
| The same for three | 5,467, 6,343 | 103 | |
| Both poll without yielding | 7,620, 4,684 | 50, 87 | 831, 822 |
| Both poll, and stop after slow yields (`Spin`) | 6,474, 7,222 | 81, 66 | 1,598 |

- Polling pays only if both sides do it, and costs two thirds of the rate on a saturated machine. `Spin` keeps the gain and avoids the loss.
- Holds of no work gave only 7,600 to 8,700 commits/s, so the node's thread was the limit: it made all three wake-ups. A second thread makes them now.
- My estimate missed that nothing is in the processor's caches. Each of 64 sessions runs once in 64 cycles, and each holder starts on a core that has just woken.

**The hold is the limit for SQL.** A payment takes 25 us on the writer queue's thread, and 144 to 190 us in one of 64 processes (medians, busy machine, real-time priority in most runs).
Its profile is flat: 12% is copying pages, 7% `sqlite3VdbeExec`, and the rest 1 to 3 us in each of dozens of functions. Pinning every holder to one or two cores
still gave 108 to 114 us. Narrowing a waiter's affinity only while it sleeps gave 3,032 and 3,155 commits/s against 2,954, so it was dropped.
10,000 commits/s need a hold and a hand-over in 100 us together. Not tried: running the last transaction again, without effect, while a waiter polls.

A page that a scan has loaded leaves the hit path until its second read. So the first SQL runs, which warmed the cache with one scan, made a request to the node under the lock
for two commits in three. The benchmark now scans twice.

## Result, and what stands in the way

At 36cbd405 on the quiet machine, 64 processes made 4,443 and 4,425 SQL commits/s, against a target of 10,000 and a local file's 1,718 and 1,504. That is a cycle of 225 us.
With the fastest hold measured above, 108 us, a hand-over of no time at all would give 9,300. The second thread's gain by itself was measured only on the busy machine, with
real-time priority and one run each: 7,524 against 6,766 commits/s in `write_lock_cycle`. `experiments/prototypes/write-lock-polling.diff` has the switches.

From an empty cache they made 164 and 174. `BEGIN IMMEDIATE` takes the lock before any statement is known, so its fetches of 1 to 5 ms are made under the lock.

Beside 64 busy readers, 8 writers made only 80 payments/s, against 512 on a local file. A trace of `benchmark dashboards --payments 1000000 --processes 32` on a machine with a load
average over 150 showed six requests to the node in each hold, nearly all for resident pages that a scan had loaded. A holder now reads those from shared memory (`try_read_scanned`).

| One run each | Requests for resident pages under the lock | Median hold | Payments/s | Local file |
|---|---|---|---|---|
| Before | 872 in 146 holds | 19.4 ms | 36 | 157 |
| After | 0 in 690 | 0.35 ms | 172 | 405 |

The local file's rate shows that the load differed too. What remains there is waiting for a core: 1.8 ms for a hand-over, and 22 ms for the log.

### On a quiet machine

These are from a 32-core AMD EPYC VM that ran nothing else, with the code of 0.5.0, one run each. `benchmark commits --accounts 200000` made 4,875 commits/s
against a local file's 2,244, and 188 from an empty cache. `benchmark dashboards` made 293 payments/s instead of 80, against a local file's 568.

There, 64 readers occupy all 32 cores. A local commit runs in one process, and ours also needs a core for the lock's thread, the primary and two log nodes.
From Linux 6.12 on, a waking thread with a shorter time slice can preempt a running one. `experiments/short_time_slice.py` gave slices of 100 us to every node
and writer, in alternating runs of `benchmark dashboards --rounds 1 --payments 600000 --seconds 1`:

| Slices | Payments/s | Local file | `join` a second | Local file | Stolen cores |
|---|---|---|---|---|---|
| Default | 278, 374 | 604, 666 | 33,791, 40,282 | 60,816, 62,491 | 0.78, 0.03 |
| 100 us | 384, 422 | 638, 655 | 28,710, 28,856 | 59,679, 59,048 | 0.07, 0.02 |

Against the run with no stolen time, payments gained 3% and 13% and joins lost 28%, so it was not built. On this small file a warm `join` reaches only
two thirds of the local file's rate, against 0.86 on the full one. That was not profiled.

## Tests

The simulation gives its checker each commit with a `Check` of what the holder read. Letting other commits run during a hold failed 10 of the first 163 seeds, and
not ending the hold in `Resolve` failed 9 of 400. It does not run the sockets, which `attached_readers::write_lock` tests on real clusters.
