# Reading stored pages

## The problem

Every benchmark read pages that a page node computes from a seed, so none used its disk. With 6.1 GB really written and a node
limited to 1 GiB, release 0.4.0 showed three faults.

| Fault | Measured | Cause |
|---|---|---|
| Queries starve commits | Under a limit of 3,000 reads/s on each disk, 84% of commits failed and queries fell to 1,100/s. With the probe disabled by seccomp, none failed and 6,500/s were served | The probe of the page cache was `preadv2(RWF_NOWAIT)`. It returns `EAGAIN` on a miss, but starts the read first. Every fetch reached the device before the priority queue and the deadline check |
| Rewrites fail requests | At 79 MB/s of whole pages, 17 to 40% of commits and 9 to 22% of queries failed | A fetch applied every run from the oldest, so it read each image that a newer one had replaced |
| A fetch is expensive | 60 us of CPU, against 21 for a computed page | A thread for each read, a second pass over the runs on that thread, and the page cache's allocation and reclaim |

## Where blocks are cached

| Option | Verdict |
|---|---|
| Delete the probe, and send every block to the storage queue | Rejected. Blocks in memory would wait behind those of a saturated disk |
| `O_DIRECT` only, and a block cache in the process | Not built. It saves two system calls for each cached block. But it needs a size, and no default suits both one node on a large machine and 32 on a small one. Flushes and merges would also have to fill it |
| The kernel's cache, probed by `cachestat` | Not built. It needs Linux 6.5, so older kernels would have kept the bug |
| The kernel's cache, probed by `mincore` on a mapping that is never touched | **Chosen** |

Readahead is off for runs. The test machines' disks have 8 MiB of it, which a merge or two adjacent fetches would put in the
device's queue. Merges and listings read 256 KiB at a time instead.

## From the newest run back

A read keeps the writes that it has seen and a bit for each byte that they cover, and stops when the requested range is covered. That
includes whole images, discards, and the few bytes that a commit fetches.

- Folding each run into a `Patch` would have needed no bitmap, but a fold is quadratic in a page's separate ranges.
- A waiting read holds only weak references to runs. Otherwise a slow disk would keep replaced runs open, and a worker would then
  free gigabytes when it dropped the last reference. If a run is gone, the read starts again.
- A read's blocks are read one after another, since only a block can tell whether an older one is needed. It keeps its slot of the
  storage queue for all of them, so that an overload does not discard reads that are half done.
- A block that started with an 8 KiB checkpoint used to take 16 KiB of other pages' entries too. A new page now ends any block of
  2 KiB. The file format is unchanged.
