# The page service's store

## The problem

A copy must ingest 120,000 changes a second steadily and over a million when it catches up on 2 GiB,
and return a page at any retained LSN in a few microseconds. One page takes 60,000 writes a second,
tens of millions of others take one, and memory must not grow with their number as fast as a hash
table would.

All figures are from a 32-core AMD EPYC VM that other builds and tests shared (load average 12 to 23),
and are single runs. The load is 24.3 million changes of 64 bytes: each commit changes one hot page
and three pages that are otherwise unwritten.

## Options

| Store | Ingest, changes/s | Read | Reopen |
|---|---|---|---|
| fjall 3.1, key = page and inverted LSN | 464,000; slowest batch 938 ms | p50 195 us, p99 508 us | Not measured |
| Own runs, one allocation for each page in the memtable | 1,280,000 | Not measured alone | 150 ms |
| Own runs, first entries in an arena | 1,780,000 | About 14 us for the whole fetch, gRPC included | 212 ms |

Commands: `cargo run --release` in `experiments/page-store-fjall`, and the `page_load` example with
`--backlog-mib 2048`. The own runs were two copies at once, on one disk, with fsync and 20,000 fetches
a second. Their reopen time includes catching up after a crash, on 2.4 GB of runs.

**fjall** had default options, a 256 MiB cache and no fsync, and was read right after ingest, with
its compaction backlog. It was not tuned, and would read faster once compacted. But the moment after a
catch-up is exactly when the service must be fast. A read "at or below this LSN" is a range seek, not
the point lookup that its filters are built for by default. It would also have needed our own
checkpoints for hot pages, our own folding below the horizon, and a way to copy a store to a peer,
which together are most of the code.

**A heap file with an in-memory index of pages** was not built. It reads in one step, but takes at
least 16 bytes for each written page, needs a checkpoint of that index to restart quickly, and needs
a cleaner that is as much work as a merge.

## What made the own store small

- **No write-ahead log.** The log service is one. The durable LSN is the end of the last run.
- **No manifest.** A run describes one interval of the log completely, so any chain from 0 is
  correct. An old, torn, corrupt or empty disk is then just a shorter chain, and there is one recovery
  path. A rebuild adds the peer's files beside the old ones and reopens.
- **Patches are idempotent,** so a checkpoint is only a folded patch at the start of a block. A read
  of the hot page costs one 2 KiB block in each run.

## Wrong turns

- The first sketch stored a checkpoint as an ordinary entry. Each merge would have kept the old ones
  and added its own. They are now outside the entries, and merges skip them.
- Discards were first sketched as disjoint intervals with a list of LSNs each. Repeated truncation
  makes that quadratic. Aligned power-of-two ranges are logarithmic for insert and lookup.
- Folding across a discard is wrong unless the entry after it zeroes the page. Ingest cannot know
  whether an older run has a later entry, so the rule is local to each layer and is reapplied by merges.
- With a vector for each page, `malloc` and `free` were 12% of a node's profile. The arena raised
  catch-up from 1.28 to 1.78 million changes a second.
- Large batches first ran on Tokio's blocking pool, and a copy's memory grew far past its three
  memtables: glibc keeps freed memory in the arena of each thread that allocated it. One ingest thread
  cut the peak during a 1 GiB catch-up from about 595 to 370 MB a copy. That is the example's peak
  resident size less its log, halved, in one run each at load average 90, so it includes queued replies.

## Costs

- Catching up on 2 GiB wrote 6.6 GB for each copy, 2.8 times the data, and used 3 cores a copy.
- Fetches during that catch-up had p50 1.53 ms and p99 5.5 ms with a 1 ms delay, against 1.71 and
  5.0 ms at a steady 50,000 a second in the same run. The shared machine hides any smaller effect.
- In a read, 36% of the store's time is the binary search of block keys and 17% the filters, both
  cache misses. A second index level would save under 1 us of a 14 us fetch, and was left out.
