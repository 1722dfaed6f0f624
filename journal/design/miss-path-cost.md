# The CPU cost of a miss

The target was 3 us of cache CPU for each miss, at 150,000 misses a second on 4 threads that also serve hits. All runs were on a
32-vCPU AMD EPYC VM, without LTO. Each run had its own vCPUs, but builds kept the load average at 40 to 120, and shared the L3 cache
and the memory.

## The limit

A miss must write 8 KiB to memory, which takes 0.4 to 0.7 us with non-temporal stores, and checksum it. It also touches about ten cold
cache lines: its bucket, the log tail's head, two ghosts, the victim's header, ticket and bucket, and its own load. At 100 ns each,
the limit is about 1 us if they all overlap, and 2 us if none does.

## Method

`experiments/miss-path` used to run threads that only missed, in private memory. That measures spinning, and omits the checksum. It now has
`--rate`, with untimed hits between the reads, and `--shared-memory`. Subtracting the hits' wall time from the thread's CPU time gave
negative results whenever the thread was preempted, so with `--rate` both are wall time. The figures include the benchmark's own tasks and queue.

| Case | Options, after `--shared-memory` |
|---|---|
| A | `--rate 150000 --cache-mib 1024 --misses 50000`: 5 pages a read, 16 replies a batch |
| B | As A, with `--pages 1 --frame-replies 2` |
| C | `--threads 1 --misses 200000` |
| D | `--misses 100000`: 4 threads that only miss |

## Each change

ns for each miss: the median and range of three alternating runs, at a load average of about 80. Each row adds one change.

| | A | B | C | D |
|---|---|---|---|---|
| The slab (1b6ffde) | 5,155 (4,293–5,686) | 7,958 (7,891–8,457) | 1,875 (1,693–2,379) | 5,839 (4,945–6,293) |
| The state machine, copying outside the lock | 4,655 (4,646–6,821) | 7,610 (7,134–7,928) | 2,045 (2,014–2,283) | 2,988 (2,007–4,198) |
| The NH checksum | 4,619 (4,509–4,630) | 7,436 (7,205–7,586) | 1,836 (1,544–2,100) | 5,708 (3,971–5,735) |
| Evicting 16 frames at a time | 3,797 (3,764–4,071) | 6,321 (6,155–7,564) | 1,988 (1,777–2,178) | 6,439 (4,747–6,836) |
| The lock on its own cache line | 4,018 (3,976–4,174) | 6,014 (5,896–7,270) | 2,144 (1,990–2,239) | 5,619 (4,600–7,294) |
| A box for each load | 4,399 (3,441–5,182) | 5,535 (5,060–7,168) | 2,240 (2,197–2,403) | 3,628 (2,877–5,786) |
| AVX2 for the checksum | 3,817 (3,753–4,108) | 4,980 (4,767–5,480) | 2,005 (1,783–2,050) | 3,890 (3,202–5,757) |
| Prefetching loads, buckets and tickets | 3,807 (2,724–4,994) | 4,914 (4,868–5,161) | 1,518 (1,446–1,687) | 3,130 (2,871–3,285) |
| Huge pages for the tail's heads | 3,958 (2,954–4,173) | 5,916 (5,836–5,923) | 1,504 (1,125–1,928) | 3,362 (2,947–3,609) |

**The target was missed** on this loaded machine. Most single steps are within the noise, and the totals for B and D are not. An earlier series of the first six rows, at a load average of 120, had
medians of 6,920, 7,053, 6,759, 6,857, 6,613 and 5,313 for B, and 7,573, 7,526, 6,888, 5,873, 5,800 and 4,435 for D.

- **Copying outside the lock gained nothing by itself.** `miss-slab.md` had named it as the next step. It needs a second hold of the
  lock, and the holder's time was cache misses, not the copy.
- **More allocations were faster.** A slab hands a thread the entry that another core freed last, which is five cache lines to transfer.
  A box comes from the thread's own heap. A read of five pages now makes 7 allocations, where the slab made 1.
- Batched eviction leaves up to 15 frames empty, and at most 0.1% of the cache.
- The benchmark replays nothing, so it cannot show the huge pages. They were added because one prefetch of the tail's head, a TLB miss,
  was 1.1% of a real replica's samples.

## The checksum

XXH3 on the 128 blocks of a page took 0.6 to 0.8 us. The checksum must be a sum, so that a 64-byte change updates it in constant time. UMAC's
NH step is one, and vectorizes. It detects a given change with probability 1 - 2^-32, as CRC-32C does for records, where XXH3 had 64 bits.

The first keys came from SplitMix64, and a test of every single-bit change found equal sums: its outputs for inputs x and 2x are
sometimes k and 2k, so two flipped bits cancelled. The keys now come from XXH3. The shared file's version is 3, so the first start after the upgrade is cold.

## A real replica

`payments` with `interface = "client"`, a 1 GiB cache, 80,000 queries/s (90,000 misses/s) and 10,000 commits/s, for 9 s on 16 cores.
One run each, with 4 s of `perf record`, and no wrong answer. The cache's symbols include replay, and exclude `memmove`, the allocator and what
the port inlines. The later build also has changes to the port and the page client.

| Build | Replica CPU a query | Samples in the cache | For each miss |
|---|---|---|---|
| 2b79ab9, the slab | 29.0 us | 25.1% | 6.4 us |
| With every row above | 27.8 us | 20.7% | 5.1 us |

The checksum fell from 2.6% to 1.0%. The two functions that spin on the lock still have 5.9%.

## What remained after the first round

- The one lock. Its holder still waits for the table of loads by page, the tail's head and the eviction queues, which other cores wrote last.
  The next step is a table of loads for each thread, and frames that each thread reserves in batches.
- Four rare paths still copy or hash a page under the lock: the first use of a frame that survived a restart, the first read of a page that was read ahead,
  a guard on an old version, and a change to a guarded page.

## The second round

The aim was 2 to 3 us less for each miss. **About 1 us was reached.** Runs are of `payments` with `interface = "client"`, scaled down to 120,000 queries/s,
8,000 commits/s and a 1 GiB cache (1.18 fetches a query), for 4 s on 14 reserved cores of a busy Zen 5 VM. Tails mean nothing there. No answer was wrong.

us a query from `perf`, three alternating runs, both with LTO. The first run of fa517c0 was saturated, which makes batches larger.

| | fa517c0 | 8421784 |
|---|---|---|
| The cache's miss path, with the copy and checksum | 4.87, 5.06, 5.17 | 4.08, 4.45, 3.63 |
| Dispatcher and connection | 1.29, 1.33, 1.33 | 1.24, 1.32, 1.08 |
| Allocator | 0.65, 0.66, 0.64 | 0.48, 0.46, 0.43 |
| Receiving, the client port's included | 2.27, 2.54, 2.70 | 2.26, 2.26, 1.98 |
| Sending fetches, and their timer | 1.26, 1.35, 1.57 | 1.52, 1.61, 1.35 |
| The whole replica | 20.7, 22.6, 23.3 | 21.7, 22.0, 20.6 |
| Page nodes, cores | 2.55, 2.54, 2.50 | 2.45, 2.68, 2.57 |

I first reported twice that gain. A function that was no longer inlined had left the group of symbols that I summed.

| Change | By itself, in us a query, from single profiles |
|---|---|
| A slab of loads for each thread, with no box | Allocator 0.49 to 0.43 |
| The prefetches of the tail's head and the ghost run outside the lock, since a prefetch waits for its TLB miss | `handle_batch`, with its spinning, 0.91 to 0.75 |
| A hasher that keeps adjacent pages together in the `HashMap` of loads | None: `remove_load` 0.31 and 0.32 |
| Buckets that can be prefetched instead | 0.2. Then 0.1, once a bucket that had spilled to the heap was moved back |
| A loop for `min_by_key` in eviction, which stalled on store forwarding | 0.17 to 0.05 |
| The checksum between the non-temporal stores and their fence | 740 to 540 ns a page in a plain C loop, and nothing visible in a replica |
| No batch interval below a round trip of 1 ms | No CPU change. Two dependent misses: p50 7.69 to 7.57 ms, p99 12.14 to 11.57 |
| Frame buffers restart at their first byte | Not measured alone |
| Huge pages for the first 32 MiB of the heap, switched 48 times in one run | None: medians of 17.8 without and 18.3 with. Not kept |

What remains is spread thinly: 0.75 us for the copy and checksum, 0.75 in the two functions that take the lock, 0.6 for eviction, and a cold line or
two in each of the load, the dispatcher's entry and the inbox, 3 ms after they were written. A page node spends 18% on sleeping and waking, and 8% on
copies, mostly of pages that went cold during the injected delay. Delaying the request instead would save those, but only under injection, so it was not built.

### Log reads

With 4.3% of misses forced to read the log, the variants alternated every 200 ms in one run. Means of four series, in us a query:

| No log reads | One shared connection to each log node | One for each worker (chosen) | Shared, frames 800 us apart |
|---|---|---|---|
| 21.6, 21.0, 20.7, 19.9 | 22.2, 22.4, 21.7, 22.2 | 22.1, 21.6, 21.4, 21.7 | 22.4, 22.1, 22.0, 20.8 |

So a log read cost about 25 us, and now 17: at that rate each is a packet of its own in both directions. Clusters with many shards still share one connection.

### Latency at low load

One Python client reads a random page and then reads it again. In us, at 6a26f2f:

| | Miss p50, p99 | Hit p50, p99 |
|---|---|---|
| No injected delay, two runs | 246, 580; 269, 1,108 | 97, 213; 109, 341 |
| The same on fa517c0 | 238, 660 | 96, 266 |
| With an idle-class spinner on each core, so that none halts | 204, 427 | 82, 168 |

**The goal of 100 us at p50 and 300 at p99 was missed**: a miss adds 150 to 160 and 370 to 770. With a delay of 1 to 5 ms it adds 270 to 360 us to the mean.
A plain TCP round trip between sleeping threads takes 86 us on this machine, and arming and waking from the delay's timer about 50.
