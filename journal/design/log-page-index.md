# The log's per-page index

## The problem

Cold replicas ask for one page's changes in a window of 2 to 8 GiB, 100,000 times a second. Most
answers are empty, and one page has millions of changes. The same window must be handed out as exact
page sets, and indexing must keep up with hundreds of MB/s.

## Options

Only the last was built. The others were rejected by estimate.

| Option | Why not |
|---|---|
| One hash table from page to a chain of changes | One lookup, but page sets need a sort anyway, and truncation must delete entry by entry |
| Index files sorted by page, with the patches | Writes the log a second time, on the disk whose fsync commits wait for |
| Sorted runs on disk plus a hash table for the newest part | Two structures, two read paths, and a file format for data that can be recomputed |
| Immutable sorted runs in memory, of every size | Chosen |

There is one constructor, from log bytes. A read that needs the newest records indexes them itself as a
tiny run, and merging is building a larger run from the same log. A node that is behind builds 64 MiB
runs directly. The varint differences that a run searches are also its page set, so serving one encodes
nothing.

An empty answer costs one Bloom filter word for each run. The loads are independent, so their cache
misses overlap. A hot page has cumulative folds from the start of each run: patches are idempotent, so
a fold that starts before `after_lsn` is still right, and only the end of the interval needs exact
changes. A fold at fixed intervals would take more memory than the log itself on an append-only ledger
page, so a fold is kept only if it replaces 3 times its length, or 256 changes.

A read of one patch cannot verify its frame, so each change carries 16 bits of its own checksum.

## Measurements

`log_load fill 2048`, then `log_load read 100000`, on a log of about 2.4 GB. One run, on a 32-core AMD
EPYC VM that other builds and tests shared (load average 46).

| Read | Result |
|---|---|
| 100,000 random pages a second, over the whole log | 1.6 cores on three nodes, the other reads included: under 25 us each. p50 2.5 ms, p99 16 ms |
| A page with 7 million changes, at random LSNs | 1.5 ms a round trip |
| Every page set | 21.7 million pages, 38.8 MB, 333 ms |
| 4.06 million commit ids | 349 ms |
| Catch-up subscription, with validation | 2.7 million commits a second |
| Resident memory of a node | 1.04 GiB |

The estimate for the index alone is 17 bytes a change, or 0.46 GB here. The rest was not analysed; the
buffers of merges, which the allocator keeps, are the first suspect.

Merging took 0.13 to 0.15 core at 30,000 commits a second, against 0.02 for indexing each change once:
with a size ratio of 4, each change was indexed about seven times. The ratio is now 24, for about four
times by calculation. That was not profiled again.
