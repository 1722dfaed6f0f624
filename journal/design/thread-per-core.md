# A thread for each core

The replica held a p99 of 10 ms only up to 15,000 queries/s, although it served 50,000
([main-job.md](main-job.md)). Its profile was flat, and against Valkey it kept 2 of its 4 cores busy.

Figures here are single runs of `payments` cut to 22 to 28 s, on 24 of the 32 vCPUs of a VM whose other
cores compiled. Identical runs differ by up to a factor of two at p99 when the host is busy, so small
differences mean nothing. From step 3 on the data directories were in memory, because the disk was
shared too. The current figures are in `docs/performance.md`.

## What a profile does not show

`/proc/PID/task/*/schedstat` gives each thread's time waiting for a CPU. Every thread outside the
replica's reserved cores waited for 20 to 28% of the time, while a third of the machine was idle. This
kernel packs runnable threads onto few vCPUs. Each of a query's nine hops could therefore wait behind
another thread, and the load generator alone was 4.3 ms late at p99. I had blamed the cost of wake-ups.
The larger part was waiting after them.

Work stealing cannot be pinned usefully: a task still moves between workers, and its socket and memory
with it. So each worker became a single-threaded runtime.

## Steps

| Step | p99 at 35,000/s | At 50,000/s | Replica's user CPU at 50,000/s |
|---|---|---|---|
| 0. One multi-threaded runtime | 36.3 ms | 58.1 ms | 1.62 cores |
| 1. A runtime and fetch streams for each worker, and every worker and load thread pinned | 9.7, 10.4, 12.3 | 36.4, 38.8, 20.7 | 1.65, 1.72 |
| 2. Non-temporal copy into the frame, a filter on the tail's buckets, Reno on loopback | Spoiled by step 5's cause | | |
| 3. Load threads poll instead of sleeping | 6.1 | 10.5 | 1.39 |
| 4. Connections move to the least busy worker | 16.9, step 5's cause again | 6.0 | 1.06 |
| 5. The cache's memory is committed at start-up | 6.4 to 6.6 over both rates, in four runs | | |

Step 1 was not measured without pinning, nor the three parts of step 2 apart. In the profile, step 2 took
`memmove` from 6.1% to 2.3% and the tail's walk from 2.7% to 1.1%.

**Fetch streams.** Each worker has its own stream to each page node, so a miss is sent, received and
installed by the thread that owns the connection. That quarters the batch sizes. Requests join a node's
unsent batch, up to 16, so the five pages of an account share one write. The 400 us send timer went: a
busy loop batches by itself.

**Polling load threads were tried and removed.** On loopback the server's `send` wakes the client's halted
vCPU, which was 9% of the replica's time, and 27% with only hits. So I let load threads poll (`busy_poll` in
commit `6f69f57`), and took step 3 for its gain. But the run before it was spoiled, so that was never a clean
comparison. Later, on a quiet host, sleeping threads held 60,000 queries/s at a p99 of 6.6 ms. On a host that was
short of cores, polling was worse: 52 and 105 ms at 50,000 and 60,000 queries/s, against 43 and 50 ms, with twice
the stolen time. It changed the measurement and not the product, so it went. Steps 3 to 5 and the later figures in
this entry were taken with it.

**Balancing.** The first worker also runs replay or the sequencer. On the primary it was 91% busy beside
66 to 69% for the others, and with balancing 68% beside 70 to 71%. A connection moves only between
requests, so no future or buffer moves with it.

**Committing memory.** The two threads that commit huge pages took half of two workers' cores for the
first 10 to 20 s, in stalls of up to 8 ms, and one run had a p99 of 571 ms. A lower priority would only
spread the stalls over a longer time. A node with reserved cores now commits its whole cache at start-up,
and `bench` starts its clock afterwards. Other nodes still commit as they fill.

## What I expected to need and did not

- **Plain framing in place of HTTP/2.** With a stream's tasks on one thread, `h2`, `hyper` and `prost`
  together are 1.6% of the replica.
- **A sharded cache lock.** Spinning on it is 3.4%. Hashing an image before taking the lock, and
  prefetching the tail's buckets, gave 3.0%.

At 50,000 queries/s the replica is now 63 to 64% kernel, nearly all of it loopback TCP for four requests
and one fetch. That is about 45 to 50 us of the 80 that a query may take. No line of our own is over 2.1%.

## LATEST

A `LATEST` read joined the log monitor's round and then waited for replay, through two locks and two
notifications shared by all threads. Now each thread's reads wait as a group. At 50,000 queries/s p99 went
from 339 ms to 19.6 ms, but the first run also suffered from step 5's cause.

Reads that arrive in one packet share one confirmation and then run as hits. Pipelined by 16, `LATEST` went
from 1.5 to 1.7 million reads/s to 2.2 to 2.3 million. A confirmation is forgotten as soon as more input
arrives, since it may predate a commit that the new read must see.

## The missing cores against Valkey

After pinning, the port still used 3.0 of 4 cores. `perf` by CPU showed Valkey's I/O threads spinning on
them, seconds after its own run had ended. The benchmark now stops Valkey between runs, and unpipelined
reads went from 229,000 to 239,000/s to 319,000 to 333,000. Every earlier ratio was too low for that reason.

## The commit tail

With the data in memory, commit p99.9 stayed near 22 ms. Logging every slow append, fetch and sync showed
all four appends in flight stalling for 18 ms about every 3 s, with no slow sync beside them. Context-switch
records put the log leader's worker in `madvise`: see [allocator.md](allocator.md).

| Tried for the tail | Commit p99 | Kept |
|---|---|---|
| Nothing, on the shared disk | 14.7 ms | |
| Merge threads under `SCHED_IDLE` | 16.4 ms. In memory 9.5 against 10.8 to 11.4 | No: a saturated node would never merge |
| The log's writer thread on its worker's core | 146 ms, probably the disk's other users | No |
| `MIMALLOC_PURGE_DELAY=60000` | 32.8 ms, probably a busy host | No |

## The target did not carry over to another machine

Every good figure above is from one VM while its host was quiet, with 24 cores: 4 primary workers, 1 for each page
node and 6 load threads. On another 32-vCPU VM, with the default of 6, 2 and 8 and no polling, three runs had a p99 of
29 to 37 ms at 50,000 queries/s, with the replica saturated. The first of them lost little time to its host.

I guessed that the layout or the polling explained it. Neither does. On a third VM, which waited under 5 s for its host in
each run, commit `6f69f57` gave these, in two runs each:

| Layout | p99 at 50,000/s | At 30,000/s |
|---|---|---|
| 24 cores, polling | 33.0, 19.8 ms | 6.8, 6.3 ms |
| 24 cores, sleeping | 25.9, 25.6 | 7.8, 7.5 |
| 32 cores, polling | 22.6, 21.5 | 6.2, 6.8 |

So a quiet host is not enough either. These machines saturate just below 50,000/s, and the first just above 60,000.
I did not find out why: hyperthreads shared with other vCPUs, and the distance between the cores, are both invisible
from inside. The target needs perhaps a fifth less CPU for each query, and only a third of it is our own code.

## A host that is short of cores

For a while the host took 6 to 14 of the VM's cores (`steal` in `/proc/stat`), and the same binary then failed a
third of its queries at 50,000/s, with no wrong answer. A pinned worker cannot avoid a vCPU that is not running.


The first second after a cold start is slow too: commit p99 is 700 ms or more, and about 3,000 commits can be
refused. A quarter of the first worker's time is TLB shootdowns, as the zeroed tables of the log tail and of the
commit ids are first read and then written. I left that.

## Batched hits

In a batch of 16, each page that was second in its hash chain cost two serial memory accesses. With 12 threads,
in millions of reads a second, medians of three:

| | Uniform | Zipf | Uniform, batched | Zipf, batched |
|---|---|---|---|---|
| Before | 55 | 85 | 151 | 175 |
| A third prefetch stage, for the chain's second frame | 63 | 91 | 179 | 209 |
| And 8 buckets for each frame, not 4 | 66 | 100 | 194 | 238 |
| quick_cache in the same three runs | 28, 35, 36 | 40, 41, 44 | | |

The first change does not touch single reads, so their 7 to 15% is the host's noise, and so is part of the rest.
