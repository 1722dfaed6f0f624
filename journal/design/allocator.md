# The binary's allocator

## Problem

Writing 2 GiB of filler took 116 s on a saturated machine, with the primary as the busiest process at 21 us of CPU
for each commit. In `perf`, glibc's `malloc`, `free`, `realloc` and their helpers were over 23% of its samples.

## Measurement

`porthold up --replicas 1 --cache-size 64MiB`, then `porthold fault lag --bytes 128MiB` (380,000 commits), reading
`cpu_seconds_total` and `peak_resident_bytes`. The builds ran alternately, three times each, on a 32-core VM that
other work kept at a load average of 78 to 95. Wall times there mean little, and even CPU times vary by 60%.

| Series | Allocator | Primary CPU, s | Replica CPU, s | Peak MiB: primary, replica, log node |
|---|---|---|---|---|
| 1 | glibc | 7.9, 7.9, 8.0 | 1.3, 1.3, 1.4 | 403-432, 223-224, 191-215 |
| 1 | mimalloc | 5.9, 5.2, 4.5 | 1.8, 1.6, 1.2 | 380-396, 281-296, 322-337 |
| 2 | glibc | 8.1, 8.8, 13.4 | 1.7, 1.7, 2.7 | 419-439, 222-225, 187-198 |
| 2 | mimalloc, `no_thp` | 6.6, 8.9, 8.4 | 1.7, 2.2, 2.1 | 358-365, 229-234, 213-231 |

## Decision

mimalloc with `no_thp`. It cut the primary's CPU by 19%, -1% and 37% in the three pairs, and its peak memory by
about 60 MiB. The default build was steadier, at 25 to 44%, but its transparent huge pages add about 60 MiB to a
replica. That is half of the 128 MiB that a replica may use beyond its two configured bounds. The replica's and the
log's CPU did not change beyond the noise. The read path was not measured.

The run-time option `MIMALLOC_ALLOW_THP=0` is not a substitute: its source calls `prctl(PR_SET_THP_DISABLE)`, which
would also take huge pages from the cache's frames. The `no_thp` feature only omits mimalloc's own `madvise`.

## Purging on a thread of its own

mimalloc returns freed memory a second after it is freed, all at once, on whichever thread next takes the slow
path of an allocation. On a log node, whose index merges free large vectors, that was 14 to 19 ms of `madvise` on
the one worker, about every 3 s. The purge delay is now an hour, and a thread forces a purge every 2 s. With bursts
of 100,000 commits/s and the data in memory, commit p99 went from 13.8 to 7.4 ms and p99.9 from 22.4 to 11.8 (one run
each). On `payments` p99.9 was 15.9 and 23.4 ms, against 19.8 to 24.4 before.
