# Cheap per-page log reads

Unless stated, figures are single runs on a 32-vCPU AMD Zen 5 VM that other builds and tests kept at a load average of 30 to 90,
with a release build without LTO, no TLS, and the log on tmpfs. Counts are exact, CPU times are inflated, and tail latencies say little.
No run had a wrong answer.

## Problem

Under a lag that the payments built, cold replicas miss exactly the pages that changed. `experiments/prototypes/model_demand.py 200 2000 2147483648`
gives 635,000 log reads in the first second and 453,000 in the fifth. The log served 60,000 on separate machines, and 30% of queries kept failing.

## The prototype

`experiments/prototypes/log-reads.diff` applies to faf9f36. Separate machines, 40 replicas, 400,000 queries/s, 30,000 commits/s:

| Change | Runs | Queries failed from 5 s on | Log reads served a second |
|---|---|---|---|
| None | 2 | 30%, 32% | 60,000 |
| A window on log reads at the compute | 1 | **41%** | 72,000 |
| Not cancelling a failed read's other loads | 1 | 30% | 60,000 |
| Huge pages for the index | 1 | 31% | 60,000 |
| `mmap` for `pread` | 1 | 25% | 89,000 |
| The leader serves too | 2 | 19%, 24% | 99,000 to 133,000 |
| A result cache of 386 MB | 1 | 2.9% | 251,000 |
| Cache, leader, routing by page and `mmap` | 2 | 1.1%, 2.0% | 261,000 |
| Those and the window | 2 | **3.8%, 4.6%** | 272,000 |
| Those four and a prefaulted last-written index | 7 | 1.1 to 1.7%; 0.01 to 0.13% without one starved machine | 256,000 |

One to three replicas were down in the runs of the window, of not cancelling, of `mmap` and the 19% one, which flatters them. Limiting
the reads was a wrong guess: they had to become cheaper. `mmap` was rejected because it turns an I/O error into `SIGBUS`.

## The result cache (97b69e7)

An entry is the fold of one page over an interval, with the LSN of its last change. It serves a request that holds that LSN. Patches are idempotent, so
changes below the request's start are harmless. The index supplies what the request has below and above the entry. The index's bounds are checked first, so a
truncated interval is `TOOOLD` whether or not it is cached. Committed records do not change within a process, and a restore needs a restart, so nothing is invalidated.

| The prototype | Now | Why |
|---|---|---|
| A direct-mapped table of 135-byte patches, all committed at the start | `quick_cache`, bounded by bytes | Other workloads have longer folds, and a node without lag pays nothing |
| An entry takes every newer change | It does so only once it is 64 MiB behind | Each replica reads at its own start LSN. The newest fold of a hot page is too new for nearly all, and the oldest serves all |
| Extends forwards | And backwards | Replicas hear different positions of the page service |
| Any older start is accepted | At most twice the request's interval | A long fold would inflate the replies to short intervals |

These four were chosen by reasoning, and not measured against the prototype's rules.

The seeded test `cached_results_are_exact_across_discards_truncation_and_a_restore` failed within half a second for each of three deliberate breaks: an entry
one LSN too new, an entry whose last change is at `after_lsn`, and no backward extension.

## The cache was not enough

I expected hits to dominate. But the first 5 million reads of 200 replicas name 775,000 pages, and 40% of the first second's are uncached. With the cache alone,
`--node-cores 3 --seconds 5 --reads-per-second 200000` served 76,000 and 49,000 reads a second.

## The uncached read (fe3182d)

A temporary patch chose a variant by the page's hash and timed each read in the handler, so all variants shared one run:
`--node-cores 3 --seconds 5 --reads-per-second 40000 --replicas 20`, 8,000 reads of each variant on each of the three nodes.

| Variant | Search, us | Fold, us | File reads |
|---|---|---|---|
| All three changes | 13 to 16 | 9 to 11 | 2.1 |
| Without the overlapped search | 18 to 23 | 9 to 11 | 2.1 |
| Without file positions in the index | 12 to 16 | 13 to 15 | 2.1 |
| Without skipping overwritten patches | 14 to 18 | 56 to 65 | 18.3 |
| None of them | 19 to 25 | 91 to 102 | 18.5 |
| A cached read, with its extension | 3 to 4 | 3 | 0.7 |

- **Overlapped search.** The runs are searched in stages, and each stage first loads what the next one reads in every run.
- **File positions.** A change stores where its patch is, not its LSN. This log had 23,000 Raft entries. A primary writes about twenty times as many
  in that lag, so the row understates the gain.
- **Skipping.** A change stores the range of bytes that it writes, and is not read if newer ones cover that range. This costs 4 bytes a change: the index of 2 GiB
  is 501 MB, of which 93 MB are these ranges. It helps pages that are updated in place, and does nothing for pages that are only appended to.
- In every variant, a change names its fold, which removed a binary search. That was not timed by itself.

Before all of this, one replica's 10,000 reads a second took 122 us each on the read threads, and 10% went to a blocking thread because they had over 64 patches.
Now none does.

Not built: keeping the patches in memory (about three times the index), and merging complete runs into larger ones, which would redo the page service's work for as
long as a lag lasts.

## Roofline

| Part | Least cost here | Now |
|---|---|---|
| A hit | 3 dependent cache misses. At an estimated 0.3 us each under nested paging, 1 us | About 1.5 us for the lookup, from the profile |
| An uncached read | 5 stages of misses and 2 file reads of about 3 us, so 8 us | 22 to 27 us |
| A frame received and one sent | 11 to 13 us, as on the client port | 208,000 frames a second: 600 connections leave little to batch |

For 500,000 reads with 16% uncached, that is 0.4 + 0.6 + 2.5 = 3.5 cores. The reads take 7.6, about half of it in the kernel.

## Result

`cargo bench --bench log_reads`, at full size on 28 cores of which the log had 18, with reads routed by page, at 3aa2273:

| Seconds | Verified reads/s | Failed | Read p50, p99, ms | Append p50, p99, ms | Log cores | Uncached/s |
|---|---|---|---|---|---|---|
| Without reads | | | | 0.62, 3.7 | 2.0 | |
| The first | 500,000 | 0 | 0.80, 28 | 0.68, 6.3 | 11.2 | 200,000 |
| All ten | 500,000 | 0 | 0.69, **733** | 0.62, 6.8 | 9.6 | 121,000 |

In the last three seconds p99 was over 700 ms although no read missed its 500 ms deadline, so a load thread was late. The benchmark now counts such
reads as failed. The benchmark appends by itself, so its commit latency has no fetch in it. Of the 1.21 million uncached reads, 775,000 were compulsory. The others are hedges,
rerouted reads and entries that were too new, in unknown shares.

At 9 log cores and 200,000 offered, routing by page took the served rate from 66,000 to 183,000 a second. The first of those runs got only 3 of its cores, so that overstates the gain.

## On reserved cores

At eb2df45, with 30 reserved cores, one full-size run verified 500,000 reads a second in every second, with no failure. Read p99 was 25 ms, and the log used 9.7 cores.
**Append p99 went from 1.1 to 5.3 ms, so the target of twice is missed.** p50 went from 0.56 to 0.69 ms.

Two scaled runs (`--node-cores 4 --replicas 120 --reads-per-second 300000 --lag 1GiB`) gave 0.84 to 5.6 ms and 1.5 to 5.1 ms. The first changed the threads' CPUs every second:

| Threads other than the workers | Append p99 of five seconds, ms |
|---|---|
| On any CPU, as built | 1.7 to 10 |
| The writer on the first worker's CPU, and the others elsewhere | 1.0 to 12 |
| All on the first worker's CPU | 2.0 to 19 |

In the second, a timer sampled each CPU at 1 kHz. It had 28 gaps of 4 to 40 ms, in unrelated functions and in idle CPUs, so the host had stopped those vCPUs. The three worst
seconds for appends each had one on a first worker's CPU. The best second was 1.8 ms. The reads' tail is the load threads': one was busy for 400 ms without a pause.
They used glibc's allocator, and now use the replicas', whose gain was not measured.

A third scaled run, on a shared disk, gave 1.7 to 5.6 ms. **It failed 3.6% of its reads,** all in the last three seconds and up to 50,000 in one. That is the share of one
load thread, which probably fell behind and never caught up.

Three full-size runs of 834a0f7, with LTO, a real disk and seeds 1 to 3, each verified 500,000 reads a second and failed none.

| Append p99 without reads, and with them, ms | Ratio | Read p99, ms | Log cores |
|---|---|---|---|
| 6.6, 12.5 | 1.9 | 270 | 10.7 |
| 1.7, 2.1 | 1.2 | 14 | 7.8 |
| 11.4, 7.3 | 0.6 | 60 | 10.2 |

So the target holds, but the tail without reads varies more than the reads change it. In a scaled run's context switches, the writers and first workers waited 1 to 2 ms
in all, of 4 s, in preemptions of over 0.5 ms.
