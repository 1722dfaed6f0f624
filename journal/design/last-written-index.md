# The last-written index

## Problem

With the page service 2 GiB behind, 24 million changes are newer than its LSN. A miss on any other
page must be one ordinary fetch, within 64 MiB, while replay inserts 120,000 changes a second and
50,000 misses a second look pages up under the cache's lock.

## Options

`cargo run --release -p last-written` in `experiments/`: 390 million pages, a lag held for two windows,
then a million misses on unchanged account pages. The machine was shared, so times are rough.

| Changes | Structure | MiB | Needless waits | Insert, ns | Lookup, ns |
|---|---|---|---|---|---|
| payments | Highest LSN per bucket | 4 | 99.822% | 3 | 7 |
| payments | Highest LSN per bucket | 16 | 79.417% | 4 | 32 |
| payments | Highest LSN per bucket | 32 | 54.643% | 4 | 29 |
| payments | Highest LSN per bucket | 64 | 32.672% | 5 | 28 |
| payments | LRU map with a global floor | 4 | 100.000% | 119 | 48 |
| payments | LRU map with a global floor | 16 | 100.000% | 159 | 22 |
| payments | LRU map with a global floor | 32 | 100.000% | 176 | 23 |
| payments | LRU map with a global floor | 64 | 100.000% | 201 | 28 |
| payments | Porthold window index | 4 | 54.398% | 12 | 20 |
| payments | Porthold window index | 16 | 2.813% | 52 | 306 |
| payments | Porthold window index | 32 | 2.646% | 38 | 284 |
| payments | Porthold window index | 64 | 0.014% | 42 | 407 |
| payments | Roaring set per segment | 20 | 0.067% | 125 | 18656 |
| payments | Two-hash max sketch | 4 | 100.000% | 7 | 10 |
| payments | Two-hash max sketch | 16 | 91.790% | 9 | 51 |
| payments | Two-hash max sketch | 32 | 63.239% | 8 | 48 |
| payments | Two-hash max sketch | 64 | 29.929% | 9 | 48 |
| uniform | Highest LSN per bucket | 4 | 100.000% | 3 | 4 |
| uniform | Highest LSN per bucket | 16 | 99.582% | 5 | 33 |
| uniform | Highest LSN per bucket | 32 | 93.472% | 6 | 32 |
| uniform | Highest LSN per bucket | 64 | 74.513% | 8 | 25 |
| uniform | LRU map with a global floor | 4 | 100.000% | 72 | 11 |
| uniform | LRU map with a global floor | 16 | 100.000% | 191 | 23 |
| uniform | LRU map with a global floor | 32 | 100.000% | 274 | 54 |
| uniform | LRU map with a global floor | 64 | 100.000% | 354 | 30 |
| uniform | Porthold window index | 4 | 94.439% | 11 | 16 |
| uniform | Porthold window index | 16 | 47.378% | 22 | 62 |
| uniform | Porthold window index | 32 | 22.770% | 52 | 79 |
| uniform | Porthold window index | 64 | 0.032% | 70 | 408 |
| uniform | Roaring set per segment | 48 | 0.057% | 148 | 36879 |
| uniform | Two-hash max sketch | 4 | 100.000% | 6 | 9 |
| uniform | Two-hash max sketch | 16 | 99.996% | 10 | 56 |
| uniform | Two-hash max sketch | 32 | 99.153% | 12 | 57 |
| uniform | Two-hash max sketch | 64 | 87.448% | 9 | 46 |

Exact Roaring sets for each segment are as accurate, and smaller. But a lookup probes 32 of them, 19 to
37 us, which is more than a core at 50,000 misses/s, and merging them needs a background job.

## What ships

A fixed table of 256-byte buckets with 16-bit entries. Page numbers are dense, so 18 bits choose the
bucket and an 11-bit tag identifies the page exactly. That leaves 5 bits for the LSN.

- The first design, never built, stored an absolute 5-bit generation. On paper its rounding alone costs 0.09 to 0.19%
  of needless waits, since entries linger for half of 1/16 to 1/32 of the window. Entries are in LSN
  order anyway, so storing the step from the previous entry gives about 500 levels in the same bits.
- That design also let a full bucket raise a floor, as the LRU map does. That is a cliff: 10% over budget makes every
  miss wait. A full bucket instead turns into two bitmaps, which is the gradual slope in the table.
- The index is fed only by records that leave the log tail while still above the page service's
  durable LSN. With the service caught up it is never touched, and costs neither time nor memory.

## Limits

- The table is exact only for page numbers below 2,047 times its bucket count: 537 million at 64 MiB.
  Above that, tags alias, which explains the 2.6% at 32 MiB. More `log_memory` raises the limit.
- A bucket leaves bitmap form only once the lag falls below the length of the tail. Under a lag held
  for hours with 23 million distinct pages in the window, such buckets would accumulate.
- After a cold start, a page set gives each of its pages the set's end as a bound. Pages changed just
  below the service's LSN then read the log needlessly until the service passes that set.
