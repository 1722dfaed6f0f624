# What metrics cost a hit

## Problem

Metrics should cost the hit path under 2%. A hit updates one metric, `cache_reads_total`: a plain increment in a
cache line of its own thread, once for a single read and once for a batch. That was assumed to be free. The sample of
reads behind the miss-ratio estimates is not counted here, because eviction needs it anyway.

## Method

**Instructions.** Two builds of `experiments/hit-path`, one without the lines of `snapshot.rs` that count reads:

```sh
valgrind --tool=callgrind --toggle-collect='*read_keys*' hit-path --single-thread --gibibytes 1 --caches porthold --runs 1
```

Valgrind cannot reserve address space for a 128 GB machine, so both builds had `MAX_FRAME_COUNT` lowered to 2^21.
The counts cover all three key distributions, and include the benchmark's loop and its check of the answer.

**Time.** Running the two builds alternately resolved nothing on a shared host: the same build took 73 to 99 ns. So
a temporary copy of `try_read` without the counter ran in the same process, on the same 8 GiB cache: 1,000 rounds of
8,192 reads for each variant, in a random order. The cost is the median ratio within a round. Two copies of one
variant differed by at most 0.5%. One thread and no replay, on a 32-vCPU VM at a load average of 26, three runs.

## Results

| Counter | Instructions a read | Uniform (140 ns) | Zipf (115 to 150 ns) | One page (5.5 to 8.4 ns) |
|---|---|---|---|---|
| None | 120.9 | | | |
| Exact, in the thread's stripe | 129.9 (+7.4%) | +4.0, 3.8, 4.7% | +3.2, 5.3, 6.3% | +6.9, 6.0, 8.4% |
| **Thread-local countdown, added 251 at a time** | 124.0 (+2.5%) | +0.8, 2.4, 2.8% | +1.2, 1.8, 1.6% | +3.1, 2.3, 2.4% |

A batch of 16 takes 188.4 instructions a read without the counter and 188.9 with it: 0.3%. It was not timed. The
client port reads in batches, so a compute node meets the target, and its counter is exact.

The exact counter missed the target by two to four times. Its nine instructions check that the thread-local is
initialized, and compute the stripe's address. They probably cost time even beside a DRAM access because fewer reads
then fit in the processor's reorder window.

The countdown costs about 2% for single reads, over the target in five of the nine cells. What remains is a
decrement and a branch. Its price is that `cache_reads_total` lags by up to 250 hits for each thread that calls
`try_read`. Counting only the sampled pages would be free, but one hot page in or out of the sample would skew it.

## A wrong measurement

The first paired runs gave +8 to 10%, +11 to 14% and +22 to 29% for the exact counter. The disassembly showed why:
with several callers, the compiler had not inlined `try_read`, and had inlined its copy. A program with more than one
call site would pay the same, which the benchmark's single call site hid. `try_read` is now `#[inline(always)]`.
