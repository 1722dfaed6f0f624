# Fetches in batches, and less work under the lock

## The problem

Attached readers leave a replica only its misses. 450,000 queries/s are 360,000 fetches/s, so a fetch and its share of the rest may
take 11 us of 4 cores. In 0.4.0 a replica that only missed did 300,000 fetches/s on 3.1 cores of an Intel Emerald Rapids VM: 10 us each, of
which 1.5 us was spinning on the cache's lock. A plain program that receives, checks and copies pages in batches of six needs 3.3 us.

Earlier prototypes had gained nothing from receiving straight into frames, from larger batches of fetches or of log reads, or from one fence for a batch.

## Method

The Intel figures are from a 32-vCPU VM that builds kept at a load average of 20 to 45. They are single runs, and their noise is about 10%.
The load is `payments` through `client` with `uniform_queries_per_second=50000`, no other queries, 2,048 sessions, 15,000 commits/s and a 1 GiB
cache: 250,000 fetches/s. The groups are sums of symbols from 3 s of `perf record`.

| Replica, us a fetch | Before | With the first two changes below |
|---|---|---|
| The kernel's copy, the CRC and the copy to the frame | 1.69 | 1.64 |
| The frame's checksum, since [replaced](frame-checksum.md) by one of 0.22 | 1.22 | 1.26 |
| The rest of the kernel, with the client port's share | 1.86 | 1.93 |
| Dispatcher, connection and clock | 1.46 | 1.09 |
| Loads, with the spinning | 1.78 | 1.63 |
| Eviction and history | 0.57 | 0.56 |
| `memmove` and the allocator | 0.79 | 0.68 |
| The client port, replay and the runtime | 1.75 | 1.80 |
| Total | 11.2 | 10.7 |

With warm caches the same bookkeeping takes 0.8 us. The rest is cache and TLB misses: a worker reads 2 MB of pages during one round trip, so whatever
a request wrote has left the L2 cache when its reply arrives. No symbol of it has over 3% of the samples.

## Each change

| Change | Gain by itself |
|---|---|
| The dispatcher takes a read's fetches in one call. First checks go to a ring instead of a B-tree, replies prefetch their entries, and a frame's history is checked at its two ends | 0.37 us a fetch |
| History, buckets and loads are prefetched before the lock is taken | 0.15 us. Nothing in `experiments/miss-path`, whose caches are warm |
| A batch of loads completes in one array, where it passed through three | Four threads of the experiment: 4,431 to 3,769 ns, medians of five. One thread: 2,159 to 1,932 |
| A load's entry is boxed and filled in before the lock is taken | Four threads: 3,703 to 3,619 ns, and a fragment 900 to 825. Both are within the noise. It adds an allocation |
| The victims' ghosts and buckets are prefetched together | Eviction's samples in three runs: 714 to 738, and then 603 to 635. That is 0.03 us |
| A replica with no peers loads no view of the membership | The symbols that it skips had 1.6% of the samples under lag |
| A page that the tail's filter lacks skips the walk, and a batch prefetches the headers of its free frames | Not visible in the experiment. The instructions that they replace had about 0.1 us |
| Page nodes fill an initial page with one multiplication for 16 words | 0.9 to 0.34 us in a loop. A node's fetch went from 9.9 to 9.2 us |

Copy sources get the batches and the ring of deadlines too. Their gain was not measured.

## Results

`experiments/miss-path` against 0.4.0, in ns a miss: the median and range of five alternating runs on the Intel VM, at a load average above 100.
At 9cab7178 a quiet AMD machine had shown 11% and 17% more than 0.4.0 on one and four threads. These runs are too noisy to exclude a gap of 10%.

| | 0.4.0 | With every change |
|---|---|---|
| One thread | 1,938 (1,701 to 2,053) | 2,035 (1,795 to 2,071) |
| Four threads | 2,874 (2,561 to 3,844) | 2,775 (2,508 to 3,486) |
| Fragments, one thread | 1,082 (951 to 1,155) | 916 (896 to 1,033) |

At 87573531 and a load average of 35, one run of 7 s through shared memory, with a 3 GiB cache, 512 sessions, 30,000 commits/s and the log on a tmpfs, verified
350,000 queries/s at a p99 of 8.0 ms. The replica took 2.85 cores for 309,000 fetches/s, which is 8.9 us a fetch with replay and the readers' requests.
Of that, 0.75 us was spinning on the lock. The page nodes took 8.7 us a fetch. **The 3.3 us of the plain program are far off.**

A quiet 32-vCPU AMD EPYC VM ran ec7afc3d, which has the first three changes. Each row is one run of 6 s through `client`, beside 30,000 commits/s.
All were offered more than the replica's 4 cores could serve, so they show its capacity, and none is valid.

| Load | Verified queries/s | Cores of the replica, page nodes and log |
|---|---|---|
| `payments` | 169,000 | 3.74, 4.24, 2.59 |
| With `max_batch_delay=0` | 171,000 | 3.78, 3.91, 2.56 |
| 2 GiB behind by filler | 166,000 | 3.77, 4.37, 2.84 |
| 2 GiB behind by the payments, at 90,000 commits/s for 66 s | 149,000 | 3.79, 3.26, 3.40 |
| Only misses, 4,096 sessions | 65,000, with 313,000 fetches/s | 3.60, 4.64, 2.54 |

The tail during the loss of a node was not measured. Four runs paused and killed page nodes and log followers, at 100,000 to 200,000 queries/s. All ran short of CPU, and
had a p99.9 above 25 ms before the first fault or saturated throughout. Three had no wrong answer, and the fourth's count was not kept.

## Under lag

With 2 GiB of filler, 5.6% of the loads read the log. With 2 GiB of the payments themselves 30% do, since queries and payees have the same popular accounts.
A log node's worker took about 9 us for such a read on Intel, with its packets, and the log took 19 us on AMD. Three changes serve this path, and none was timed alone:

- A lookup in the last-written index decoded up to 122 entries under the lock. A vectorized test now rejects a bucket that lacks the page.
- An image that waited for its records was copied under the lock, and again to apply them. It is now copied once, before the lock.
- The reads of 8 adjacent pages go to one log node, so those of one query share a packet.

## Wrong guesses, and what was not built

- I expected prefetching to halve the time under the lock. But an atomic increment there waits for every earlier store, so cloning a waiter's
  `Arc` took two thirds of the samples of planning a miss. And my first prefetch of a read's inbox ran under the lock, where it waited for its TLB miss.
- **The lock is still one.** Four threads that only miss reach 1.1 million misses/s, and spin for 38% of their time. In a replica at 250,000 fetches/s, spinning took about 0.45 us
  a fetch before the entries were boxed. Tables of loads for each thread would save perhaps 0.3 us of that, and the limits would need a lock or atomics of their own.
- A page node could delay the request instead of the reply. That keeps the page in its processor's cache, and would save about 1.2 us, but only under injection.
- The next large step is one load and one dispatcher entry for the adjacent pages of a read. It would divide most of the cold accesses by five.
