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

## What remains

- The one lock. Its holder still waits for the table of loads by page, the tail's head and the eviction queues, which other cores wrote last.
  The next step is a table of loads for each thread, and frames that each thread reserves in batches.
- Four rare paths still copy or hash a page under the lock: the first use of a frame that survived a restart, the first read of a page that was read ahead,
  a guard on an old version, and a change to a guarded page.
